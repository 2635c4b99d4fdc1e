# A write of line protocol made a deleted dataset again

**Found by** reading, and then shown in the simulation.

**How it showed.** A write named an admin cut of a history that was lost. As CSV it was refused, but as line protocol it made the deleted dataset again.

**Cause.** Its claim of a quantity makes the dataset, and came before the check in `DatasetCreator`.

**Fix.** `AdminCommands.claimQuantity` makes the same check, and gives the same refusal.

**Cost.** None. The Java client sends such a write again with the reply's cut.

**Test.** `AdminCommandsTest.norDoesItsClaimOfAQuantity`, seen to fail without the fix.
