# `recover` brought back the readings of a forgotten erasure

**Found by** an independent test of erasing and recovery.

**How it showed.** A node died before a correction. A month later its folder was recovered beside two current ones. The file had the 100 erased readings, and the status was 0.

**Cause.** `recover` filtered only by the erasures that the ledger still listed.

**Fix.** The map keeps the last drop that it has forgotten, and older files are [read only if they may be the last copy](../erasures-in-doubt.md#files-that-cannot-be-filtered). A repository that has [missed an erasure](../erasures-in-doubt.md#a-repository-that-has-missed-one) is told by the same number.

**Test.** The case `forgotten` in `RecoveredErasuresTest`, `ErasedBackupsTest.aRepositoryThatHasMissedAnErasureTakesNoMoreBackups`, and `regressions/backup-misses-a-forgotten-erasure.py`.
