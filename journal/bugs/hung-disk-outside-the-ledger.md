# A node outside the ledger stayed healthy while its disk hung

**Found by** an independent test of the operator's tools, with a file system that answered nothing.

**How it showed.** After three times `give-up` it was up, ready and healthy in four tiles, with no warning. The drain of another node waited for it without end.

**Cause.** Only the consensus loop was watched, and that uses no disk on such a node. Heartbeats need none either.

**Fix.** `Disk.oldestCall` names the oldest call that has not returned. Once that has been the same for ten times `down`, `Isolation` treats the node as it does a stalled member:
it is unready and silent, and so is given up. The time is long because one sync of a large file can take many seconds on a sound disk.

At first that held for members too. An independent test then stopped the writes of three nodes, and of a lone one, with syncs of tiles that took 50 s. Members are now judged only by their log, as before.

**Members.** An independent test of the core hung only the tiles' files of a member. It stayed healthy with no warning, and another node's drain waited for it. No answer was wrong.
Since 0.5.1 such a member adds a warning to its heartbeat. It falls silent once, for another ten times `down`, the other members have been up with no such warning, and three other machines have run.
Letting slow members leave one by one was tried first, and left too few nodes ready. `FailingNodeTest.aMemberWhoseTilesHangDoesNotLookWell` and the leader's case of `norDoesItHoldUpAnothersDrain` fail on 0.5.0.

**Cost.** Each call to the disk enters and leaves a concurrent set.

**Tests.** `FailingNodeTest.aReplicaWhoseDiskHangsIsUnreadyAndLosesItsCopy`, and `membersGoOnBesideOneLongCallToTheirDisks`, which each failed before its mend, and `FileDiskTest.aCallThatHangsStaysTheOldest`.
