# The same erasure under a second id drops a correction (open)

**Found by** an independent test of [the fix for finished restores](finished-restore-undoes-a-correction.md), which caused it.

**How it showed.** An erasure had one id in a restore's source and another in the unfinished dataset. The finishing merge exited with 0 without the source's corrections, and said that it had not loaded some readings. 0.6.0 loads them.

**Cause.** `Corrections` knows an erasure of the source by its id and rule, so it takes the other for a later one.

**Not fixed.** The rule alone would do here, but would undo a second correction of the same hour. The repository still has the readings.

**Test.** `known-issues/second-id-drops-a-correction.py`.
