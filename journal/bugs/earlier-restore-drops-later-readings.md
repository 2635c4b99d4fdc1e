# Backups exit with 0, and drop readings that were never restored

**Found by** an independent test of the second fixes of backups.

**How it showed.** You give no `--keep`, restored an earlier backup, and then deleted that dataset. In the trial that concerned 5,000 readings.

**Cause,** by reading. A restore's note names a series by its id alone, and not by the cut that it had reached.

**Fix.** A backup needs [proof for each object](../proof-before-a-drop.md). A note names the objects that were loaded, so later ones are only set aside.

**Cost.** A restore's notes list its objects' keys.

**Tests.** `ArchiveTest.deletingAnEarlierBackupsCopySparesTheLaterReadings` and `BackupModelTest` fail without the fix. `known-issues/earlier-restore-drops-later-readings.py` holds.
