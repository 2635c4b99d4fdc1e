# A replaced leader's status said that it was fresh

**Found by** an independent test of the operator's tools.

**How it showed.** A leader was paused and replaced. When it woke, it answered a waiting status with its old map and `fresh: true`. That map did not list the node that was being drained, so `gridfold drain` said to delete a member that held a tile.

**Cause.** `StatusDesk` took having a controller for being the leader.

**Fix.** The leader runs a fresh-cut round, answers only if it is still the leader at that cut, and confirms the cut that it names. `drain` also ignores a status from before its own command, which a node of 0.4.0 may give.

**The lead beside it.** A drained node that still runs is taken back when three copies need it. That is [on purpose](../drains-that-thin-nothing.md) and promised, so a check that it holds nothing afterwards asks for the wrong thing.
What matters is that deleting it loses nothing: `DrainTest.aDrainedNodeThatWasTakenBackCanStillBeDeleted`. It is then a lost disk, so the command now says to ask again after any wait.

**Cost.** A status takes one more round trip between members.

**Test.** `StaleStatusTest`.
