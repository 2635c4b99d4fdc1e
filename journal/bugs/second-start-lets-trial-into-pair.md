# A second start lets a trial's folder into a pair

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of forks.

**How it showed.** After the restart the pair counted 90 readings for 40, and lacked a dataset that only the trial had deleted. 0.5.0 has no guard for a pair.

**Cause,** by reading. `TrialWatch.ranOnAnotherMachine` comes from a part of the voucher that the same start erases.

**To try.** Keep that verdict in the voucher or the folder.

**Test.** `known-issues/second-start-lets-trial-into-pair.py`, which is expected to fail.
