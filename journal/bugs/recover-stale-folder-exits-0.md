# `recover` exited with 0 on a folder that had stopped long before the others

**Found by** an independent test of the operator's tools.

**How it showed.** One of three nodes died, and the others went on and later lost their disks. `recover` on the first folder lacked 10,000 of 10,200 readings, named nothing, and advised sending "the last minutes" again.

**Cause.** A ledger passed for current if no checkpoint beside it was newer. One folder of three cannot know that.

**Fix.** Status 0 needs enough sound ledgers of the same members that the rest are no majority. Otherwise `Left out` says where the ledger ends. The feed is to be sent from before those folders' nodes stopped.

An independent test broke the first form of this fix twice. It counted folders, so a drained node's, or a copy, passed for a second member: each now counts by the name in its `lock`.
And it named the newest reading as the time to send the feed from, which one sensor's wrong clock put in the future.

Better words alone would have left a script with a false success.

**Cost.** The usual case, one folder of three, now always exits with 1. `RecoveryIT` asserted status 0 there. It now asserts that for two folders, and for one that this is all that is named.

**Tests.** `SalvageTest.oneMemberOfThreeCannotSayThatNothingIsMissingAndTwoCan`.
