# `--may-stop` said yes to two nodes within seconds

**Found by** an independent test of the operator's tools.

**How it showed.** Node b was paused when a script asked about it, got a yes and came back. Two seconds later c got one too, and with both stopped nothing was served. The same happened if b got SIGTERM 27 s after its yes, and waited for an open request.

**Cause.** Only a node that was up took the turn. And a node that had begun to stop still told its peers that it was sound.

**Fix.** A silent node takes the turn too. A restart does not end that turn, since the node may have been amid a start when it was asked about. A first form went by the map, which calls a process up for 3 s after its end, and an independent test got two yeses that way. So the node itself must have answered. A stopping node says so in its heartbeats, which is an obstacle. A longer turn would have covered only today's wait of 6 s.

**Cost.** After a yes for a dead node, the next node waits 30 s, even if the first is back sooner.

**Tests.** `MayStopTest.aYesForASilentNodeHoldsThoughItComesBack` and `regressions/may-stop-says-yes-beside-a-stopping-node.py`, both seen to fail on 0.6.0. `norJustAfterAnotherHasStopped` had asserted a yes for a dead node during another's turn, against the manual. It now wants that turn as the only obstacle, and the yes afterwards.
