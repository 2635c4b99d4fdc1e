# A node of a pair was ready before it had read its files

**Found by** [an attack on the pair's argument](../a-ledger-of-two.md#an-attack-on-the-argument), and then staged in the simulation.

**How it showed.** With one machine of three gone, a node restarted with a flipped bit in a segment, and `/readyz` gave 200. The other's disk was then emptied, and no sound copy of the tile was left.

**Cause.** A start reads only manifests. The status withheld `healthy` until the files were read, but `/readyz`, which says that the next node may be touched, did not.

**Fix.** `node.FirstScrub`. While the ledger is a pair, a starting node stays unready until it has read all its files and has copied again what was damaged. It serves meanwhile.
It asks a member whether that has been ready since its own start, and ends its wait if not. Asking whether it is ready just now failed: it never is while its only fellow restarts.

| option | why not |
| --- | --- |
| Always wait | With three copies one damaged file costs nothing, and every rolling restart would take 80 minutes a terabyte for each node |
| In a pair, wait whatever the other does | After a restart of both, a balancer would have no node for that long. The pair is promised to serve within 30 seconds |
| Let the later of the two registrations wait, with no new message | The earlier may be the emptied one, which is unready while it copies |

**What is left.** When both restart, the first is ready with unread files. No node can read a terabyte in 30 seconds, so one of the two promises must give, and the guarantees already count a disk as at fault until the status
shows every tile healthy. `KnownDiskIssuesTest.theFirstReadyNodeOfARestartedPairHasASoundCopy` is expected to fail.

**Cost.** In a pair, a restarted node is unready for about 80 minutes a terabyte, unless the other restarts or a third member comes. 0.4.0 ignores `AskReady`, and so is taken for ready.

**Tests.** `KnownDiskIssuesTest.aReadyNodeOfAPairHasASoundCopy` and `PairTest.oneOfARestartedPairIsReadyAtOnceAndBothServe`.

**Since 0.5.0** [`--may-stop`](../may-stop.md) replaces this fix, and closes what was left.
