# A dead incoming replica held up a repair for ever

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** A node died as a loss was accepted. Some datasets were never answered again, and no loss was named. 0.5.0 did not have this.

**Cause.** `Replicas.admit` keeps an unfit incoming node while no replica has every write, and a tile with an incoming node is not tended.

**Fix.** Once it is given up, such a node becomes a replica. Its copy is still kept, and it holds up no repair.

**Cost.** That repair waits for `give-up`.

**Test.** `LastCopyTest.aNodeThatDiesAsALossIsAcceptedHoldsUpNoRepair` fails without the fix.
