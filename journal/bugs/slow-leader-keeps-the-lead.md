# A leader with slow links kept the lead

**Found by** an independent test with delaying proxies between the nodes.

**How it showed.** All links had 12 ms of delay each way, and the leader's gradually got a second more. No write was acknowledged, and `/readyz` gave 200.

**Cause.** `SlowLeader` handed over only if other writers' chunks were synced within a fixed 20 ms, which ordinary links or disks can exceed.

**Fix.** It compares the two. A cut and a chunk each need one round trip and one sync, so the leader hands over when its quickest cut of the last second took four times as long as
nine in ten chunks. For a cut of 80 ms that is the old rule. Writers on the leader's own machine no longer count, since they share its fault.

`Reach` had a mistake of the same kind: it offered the lead again and again to a slow voter that alone reached some node. It now times the voters' answers, and passes over one that is slow by the same measure.
Timing pings did not do: they have no numbers, so with several on their way a late answer passes for a quick one. It cannot see a slow disk.

**What is left.** The hand-over needs three slow cuts, so a few writes can get 503 first. Where the sound links themselves have 100 ms or more each way, a write that first goes to the slow machine has no time for a second try.

**Cost.** A leader that is four times slower than the writers for any reason now hands over, once, and then after 8 s, 64 s and so on.

**Tests.** `DistantMachineTest.itGivesUpTheLead` and `itGetsNoLeadThoughItAloneReachesANode`.
