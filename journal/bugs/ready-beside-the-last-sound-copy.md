# `/readyz` let a script destroy the last sound copy

**Found by** a review of the known limits.

**How it showed.** With one machine of three gone, a node restarted with a damaged file and was ready. The other's disk was then emptied.

**Cause.** 0.5.0 left [that wait](ready-before-its-files-are-read.md) to the optional `--may-stop`.

**Fix.** `control.FirstCheck` keeps a started node unready while a tile that it has yet to check or mend runs on only one other machine. It serves meanwhile. If both are checking, the earlier start is ready, until the other has finished. So a balancer has a node.

Waiting always would leave a cluster with few ready nodes after every power loss. What is left: if both restart, the earlier start is ready though it may be damaged, and [for a moment both are](../checking-the-changed-tests-of-0.5.1.md).

**Cost.** Such a node gets no clients from a balancer for about 80 minutes a terabyte.

**Tests.** `MayStopTest.whenBothOfAPairAreReadyEitherDiskMayGo` fails on 0.5.0. `PairTest` had asked that both of a restarted pair be ready with unread files, which is this bug. It now asks that both serve at once, that one is ready throughout, and that both are in the end.
