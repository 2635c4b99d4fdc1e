# `--keep forever` dropped a deleted dataset's archive

**Found by** an independent test of the stated limits.

**How it showed.** `delete` spoke of 0 readings. Seven backups later, the 1,000 that only the repository held were gone.

**Cause.** A deletion removed its series without looking at the keep.

**Fix.** The series is marked as deleted, and ages by the keep. A plain restore leaves it out, `--series` or `--dataset` with `--as` loads it, and `backup --purge` drops it. A timer's `--yes` purges nothing.

**Cost.** The room that the keep asks for. A deleted series ages only while some dataset's horizon confirms the date, since one wrong clock must drop nothing.

**Tests.** `ArchiveTest.aDeletedDatasetStaysOutOfAPlainRestoreUntilItIsPurged`, `aDeletedDatasetAgesByTheKeep` and `RepositoryIT.aDeletedDatasetIsRestoredOnlyOnRequestUntilItIsPurged`. They fail on 0.5.0. The script holds.
