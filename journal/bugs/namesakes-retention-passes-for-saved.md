# Backups exit with 0, and drop a lost cluster's older readings

**Found by** an independent test of the second fixes of backups.

**How it showed.** You give no `--keep`, and merged a restore into a dataset with a shorter retention that had already been backed up. In the trial that concerned 5,000 readings.

**Cause,** by reading. `RepositoryReadings.keepsLess` compares the target's retention with the newest series', which is the target's own.

**Fix.** A backup needs [proof for each object](../proof-before-a-drop.md). An object that the target's horizon has ever reached is not noted as loaded.

**Cost.** A restore's notes list its objects' keys.

**Tests.** `ArchiveTest.aMergeIntoANamesakeWithAShorterRetentionDropsNothing` and `BackupModelTest` fail without the fix. `known-issues/namesakes-retention-passes-for-saved.py` holds.
