# A retention that was shortened under unset clocks lagged

**Found by** an independent test of the fixes of clocks.

**How it showed.** After 365 days became 7, readings of 100 days still counted. 0.5.0 has it too.

**Cause.** `Retention.plan` inferred unset clocks from the horizon, but the earlier retention had left a true one.

**Fix.** The command notes in the dataset that the clocks were unset. The horizon moves, and the note goes, the first time that all are set.

**Not chosen.** Raising the horizon by as much as the retention shrinks needs no note. But it would drop too much if the horizon was ahead, as after a longer retention amid an upgrade.

**Cost.** A field in the ledger, at feature level 2.

**Test.** `RetentionTest.soDoesAShorterOneThoughAllRestartAndItTrustsNoLaterJump`, seen to fail without the fix. The script holds.
