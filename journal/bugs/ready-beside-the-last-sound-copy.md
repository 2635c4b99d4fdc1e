# `/readyz` let a script destroy the last sound copy

**Found by** a review of the known limits, and [a check of the first fix's tests](../checking-the-changed-tests-of-0.5.1.md).

**How it showed.** With one machine of three gone, a node restarted with a damaged file and was ready. The other's disk was then emptied.

**Cause.** 0.5.0 left [that wait](ready-before-its-files-are-read.md) to the optional `--may-stop`.

**The first fix failed** in two ways. Of two nodes that were both checking it let the earlier be ready, so that a balancer had a node, and that may be the damaged one. And it counted any replica that was up, even an emptied one.

**Fix.** `control.FirstCheck` keeps a started node unready while a tile that it has yet to check or mend is not held by two other machines, by their own word. There is no exception for a pair.
The two meanings of ready are apart instead: such a node serves, and `Gridfold-If-Ready`, which the shipped nginx sends, declines only at a node that cannot.
A node that has been ready becomes unready again only if a fellow has checked its files. Otherwise one fault after a power loss would leave a cluster of three with no ready node.

**Cost.** When both of a pair restart, neither's `/readyz` gives 200 for about 80 minutes a terabyte. A balancer that goes by it has no node for that long, so the manual and `deploy/kubernetes.yml` now check `/healthz` with that header. The manifest has not run since. No node can know sooner that its files are sound.
Every start with unread files also waits half a second for its fellows' answers.

**Tests.** `MayStopTest`'s `whenOneOfARestartedPairIsReadyTheOthersDiskMayGo`, `orWhenBothAreThoughTheDamagedOneStartedFirst`, `aNodeThatLacksTheTileCountsAsNoCopy` and `theLossOfOneOfThreeThatAreCheckingLeavesTheOthersReady` fail with the first fix.
`PairTest` had asked that a restarted pair be ready with unread files, which is this bug. It now asks that both serve and take a proxy's requests within the same 5 seconds and throughout, and that both are ready in the end.
