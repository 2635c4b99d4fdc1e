# An import that made its dataset went on after a deletion

**Found by** an independent test of the fixes of input.

**How it showed.** It reported 60,000 readings with status 0, and the dataset had 30,000.

**Cause.** It never learnt the id of a dataset that was missing at its start.

**Fix.** `ImportSender` sends the first batch alone, asks for the id, and names it in all later batches.
The dataset may be deleted and made again before that question. So the reply's `Gridfold-Dataset-Since` gives the cut that made it, and the import stops if that is after its batch's cut.

**Cost.** One more question, and one batch with no other in flight. One more header, which a node of 0.5.0 does not send.

**Tests.** `KeptTagsIT.norOneThatItMadeItself` and `norDoesItTakeALaterDatasetForTheOneThatItMade`, seen to fail without the fix. The case that first showed the bug now passes.
