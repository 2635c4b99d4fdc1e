# A dataset that was whole first got its source's corrections beside the wrong readings

**Found by** an independent test of [the rule for corrections](../a-reading-counts-from-its-first-run.md). 0.6.0 has it too.

**How it showed.** A restore of two datasets broke off with `speed` whole. Its source corrected an hour of `speed`, and was backed up. The merge that finished the restore exited with 0, and the hour had 200 readings for 100.

**Cause.** Only datasets that still had a mark were checked for their source's later erasures.

**Fix.** The others' first mark stands for such a dataset in that check too. A mark names the last erasure that its run knew, now in any dataset. My first fix left that out, and another independent test found that a broken restore of an earlier backup could then not be finished.

**Test.** `regressions/whole-dataset-mixes-its-sources-correction.py` and `earlier-backup-cannot-be-finished.py`, which failed without their fixes.
