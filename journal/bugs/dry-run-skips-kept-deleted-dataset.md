# A dry run passed a deleted dataset's zeroed archive

**Found by** an independent test of backups and restores.

**How it showed.** With all objects of that series zeroed, `restore --dry-run` said "Checked 30 readings" and exited with 0. With `--url` of the live cluster it read nothing, and advised deleting the dataset.

**Cause.** It read only what a plain restore would load, and only after it had planned that restore.

**Fix.** With no option that chooses, it also reads all other objects of all kept backups (`OtherObjects`), but for those that were given up. It looks again at the end, in case a backup has pruned some. It names an existing dataset last.

**Cost.** It reads more. Damage that only an earlier backup has fails it until that backup has aged out.

**Test.** `KeptBackupsTest.aCheckReadsDeletedDatasetsAndEarlierBackups` and `ResumedRestoreIT.aDryRunReadsEverythingBeforeItNamesADatasetThatExists`.
