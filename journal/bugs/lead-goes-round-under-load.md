# The lead went round under load

**Found by** a run of 1,000 small nodes at the brief's load. The lead changed 14 times in 15 minutes, each time with "cannot reach some nodes".

**Cause.** The leader gave way once there had been, for half of `down`, *some* node that it missed and another member reached. Among a thousand busy nodes some heartbeat is always late.
The first such node also had every member ping all nodes five times a second. From then on any late node was "reached by another" at once, before the leader's own first ping could return, so the dispute kept itself going, and the leader had 1,030 connections.
This was found by reading, and reproduced in the simulation.

**Fix.** `Reach` times each node's dispute by itself. The members ping all nodes only once one has lasted half of the wait, and the lead moves once it has lasted all of it.

**Cost.** None for a node that stays out of reach. A leader that misses different nodes in turn, each only briefly, now keeps the lead.

**Test.** `DeafLeaderTest.nodesThatTakeTurnsAtBeingLateMoveNoLead`.
