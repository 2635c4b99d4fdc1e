# The same erasure under a second id dropped a correction

**Found by** an independent test of [the fix for finished restores](finished-restore-undoes-a-correction.md), which caused it. No release had it.

**How it showed.** An erasure had one id in a restore's source and another in the unfinished dataset. The finishing merge exited with 0 without the source's corrections. So it did, also in 0.6.0, if the source lifted an erasure that the first run had declared.

**Cause.** `Corrections` knew an erasure of the source by its id and rule, so it took the other for a later one. Nothing looked at liftings in the source.

**Fix.** [One rule](../a-reading-counts-from-its-first-run.md) orders both sides' erasures by the runs between them. A merge fails while the dataset would refuse the source's corrections.

**Cost.** See there.

**Test.** `regressions/second-id-drops-a-correction.py`, and `CorrectedRestoreIT`.
