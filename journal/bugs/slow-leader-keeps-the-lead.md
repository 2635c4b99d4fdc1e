# A leader with slow links kept the lead

**Found by** an independent test with delaying proxies between the nodes.

**How it showed.** All links had 12 ms of delay each way, and the leader's gradually got a second more. No write was acknowledged, and `/readyz` gave 200.

**Cause.** `SlowLeader` handed over only if other writers' chunks were synced within a fixed 20 ms, which ordinary links or disks can exceed.

**Fix.** It compares the two. A cut and a chunk each need one round trip and one sync, so the leader hands over when its quickest cut of the last second took four times as long as
nine in ten chunks. For a cut of 80 ms that is the old rule. Writers on the leader's own machine no longer count, since they share its fault.

`Reach` had a mistake of the same kind: it offered the lead again and again to a slow voter that alone reached some node. It now times the voters' answers, and passes over one that is slow by the same measure.
Timing pings did not do: they have no numbers, so with several on their way a late answer passes for a quick one. It cannot see a slow disk.

**A later mend.** The first of the three cuts often came from before the leader was four times as slow, and that was noticed only after the third, so the count began again.
It now begins again at once. Where the delay grows by a second in ten, the hand-over came after 3 to 5.5 s, and before after 6 to 8 in the four seeds that were traced. The 12 seeds of
`noWriteIsRefusedUntilASlowLeaderIsReplaced` refuse 4 writes, and before 11, so that test still failed. Its own test is `SlowLeaderTest.aCutFromBeforeItWasFarSlowerDoesNotDelayTheHandOver`.

Two causes remain in the traces. A write that went to the slow leader's own stream stays there, since the other streams' commits are as slow. And just after the hand-over the writers still
deny credit and `CutPace` still expects slow cuts, so a gateway gives up early with 429. Both rules protect an overloaded cluster, and neither was changed [until later](slow-leader-refuses-writes.md).

**What is left.** The hand-over needs three slow cuts, so a few writes can get 503 first. Where the sound links themselves have 100 ms or more each way, a write that first goes to the slow machine has no time for a second try.

**Cost.** A leader that is four times slower than the writers for any reason now hands over, once, and then after 8 s, 64 s and so on.

**Tests.** `DistantMachineTest.itGivesUpTheLead` and `itGetsNoLeadThoughItAloneReachesANode`.
