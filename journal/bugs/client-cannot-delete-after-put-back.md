# After older folders were put back, a client was ahead of its cluster

**Found by** an independent test of the [fix of held deletions](failed-delete-takes-later-readings.md).

**How it showed.** A running Java client got 428 for every deletion, and its held write brought a deleted dataset back.

**Cause.** It kept the highest admin cut, which now follows the writes. In 0.5.0 that took an admin command among the lost cuts.

**Fix.** The client takes a lower cut from a 428 or an acknowledged write, since both are fresh. A write that would remake a deleted dataset gets 428 if it names a cut that has not been.

**What is left.** A client of 0.5.0 never lowers its cut, and must be restarted before it deletes, or remakes a deleted dataset. A write that is held until the cluster has passed its number is believed.

**Tests.** `GridfoldTest.aClientFollowsAClusterThatHasGoneBack` and `AdminCommandsTest.aWriteThatNamesACutYetToComeRemakesNoDataset`.
