# A node outside the ledger stayed healthy while its disk hung

**Found by** an independent test of the operator's tools, with a file system that answered nothing.

**How it showed.** After three times `give-up` it was up, ready and healthy in four tiles, with no warning. The drain of another node waited for it without end.

**Cause.** Only the consensus loop was watched, and that uses no disk on such a node. Heartbeats need none either.

**Fix.** `Disk.oldestCall` names the oldest call that has not returned. Once that has been the same for ten times `down`, `Isolation` treats the node as it does a stalled member:
it is unready and silent, and so is given up. The time is long because one sync of a large file can take many seconds on a sound disk.

At first that held for members too. An independent test then stopped the writes of three nodes, and of a lone one, with syncs of tiles that took 50 s. Members are now judged only by their log, as before.

**What is left.** An independent test of the core hung only the tiles' files of a member. It stays healthy with no warning, and another node's drain waits for it. No answer was wrong.
Judging members like the others is the attempt that failed above, and a warning needs a new field in the heartbeat. `FailingNodeTest.aMemberWhoseTilesHangDoesNotLookWell` is expected to fail.

**Cost.** Each call to the disk enters and leaves a concurrent set.

**Tests.** `FailingNodeTest.aReplicaWhoseDiskHangsIsUnreadyAndLosesItsCopy`, and `membersGoOnBesideOneLongCallToTheirDisks`, which each failed before its mend, and `FileDiskTest.aCallThatHangsStaysTheOldest`.
