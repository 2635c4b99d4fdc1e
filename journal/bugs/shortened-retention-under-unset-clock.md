# A retention that is shortened under unset clocks lags

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of clocks.

**How it showed.** After 365 days became 7, readings of 100 days still counted. 0.5.0 has it too.

**Cause,** by reading. `Retention.plan` infers unset clocks from the horizon, but the earlier retention left a true one.

**To try.** Record in the ledger that the clocks were unset.

**Test.** `known-issues/shortened-retention-under-unset-clock.py`, which is expected to fail.
