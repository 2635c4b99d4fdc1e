# A plain restore brings deleted readings back

**Found by** an independent test of the second fixes of backups.

**How it showed.** You deleted a dataset of two series, and restored one with `--series` before the next backup. In the trial that concerned 5,000 readings.

**Cause,** by reading. `Lineage.withHeirs` ties every dataset of the one series to the other, though the restore's note left that out.

**Fix.** A backup needs [proof for each object](../proof-before-a-drop.md). A restore brings back only the objects that it chose. Deleting a dataset and restoring an earlier backup had revived the later readings too (`goingBackToAnEarlierBackupRevivesNoLaterReading`).

**Cost.** A restore's notes list its objects' keys.

**Tests.** `ArchiveTest.aRestoredSeriesRevivesNoOther` and `BackupModelTest` fail without the fix. `known-issues/restored-series-revives-deleted-one.py` holds.
