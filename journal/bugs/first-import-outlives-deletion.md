# An import that made its dataset went on after a deletion

**Found by** an independent test of the fixes of input.

**How it showed.** It reported 60,000 readings with status 0, and the dataset had 30,000.

**Cause.** It never learnt the id of a dataset that was missing at its start.

**Fix.** `ImportSender` sends the first batch alone, asks for the id, and names it in all later batches.

**Cost.** One more question, and one batch with no other in flight. A dataset that is deleted and made again by someone else between that batch and the question is not noticed.

**Test.** `KeptTagsIT.norOneThatItMadeItself`, seen to fail without the fix. The case that first showed the bug now passes.
