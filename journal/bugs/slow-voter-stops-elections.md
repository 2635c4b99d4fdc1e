# No leader is elected beside a slow voter

**Open. No fix has been tried.**

**Found by** an independent test of elections.

**How it showed.** With the leader killed and syncs of 1.2 s or more at another voter, none was elected in 50 s. 0.5.0 has it too.

**Cause,** by reading. It is not proven. Ballots grow longer after each failure, but the leader's check of its majority may not.

**To try.** Trace it in the simulation.

**Test.** `known-issues/slow-voter-stops-elections.py`, which is expected to fail.
