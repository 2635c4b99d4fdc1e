# A write after a deletion claimed no quantity at a node that lagged

**Found by** an independent test of the rule of one quantity.

**How it showed.** A client deleted a dataset of `speed` at one node, and wrote `speed` at another, with the deletion's admin cut. A write of `coolant` then got 200, and the two were averaged.
With that node's links lost for 0.3 s it showed 5 times of 5, and with no fault 3 of 300. If `coolant` had made the dataset again, `speed` joined it. 0.5.0 has no quantities.

**Cause.** `AdminCommands.claimQuantity` claims nothing if this node's map shows the quantity, since a deletion outdates the write. But it does not outdate one that names the deletion's cut.

**Fix.** A write that names a cut which this node has not reached waits for a fresh round before the map is asked.

**Cost.** One round for such a write, if it has a quantity. That happens when a client changes nodes, and was not timed.

**Test.** `QuantityClaimsTest.soDoesOneAtANodeThatHasYetToHearOfADeletion` and `andItIsRefusedIfAnotherQuantityHasMadeTheDatasetAgain`, both seen to fail without the fix. The script holds, also with `--remade`.
