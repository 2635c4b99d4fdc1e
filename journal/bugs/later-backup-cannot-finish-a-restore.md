# A later backup could not finish a restore, and seven deleted the rest

**Found by** an independent test of backups and restores.

**How it showed.** A deleted dataset's restore broke off, and the timer ran. `--merge` then exited with 1. After seven backups the unrestored readings were gone.

**Cause.** The restored dataset has a new series. The old one left the manifests, though the marks named it.

**Fix.** A backup stays while the cluster's marks name it (`Pruning`), and a merge reads the awaited series from it. [The options](../a-restore-is-one-step.md#a-later-backup).

**Cost.** A restore that is never finished or given up keeps one backup for ever. Each backup says so.

**Test.** `KeptBackupsTest.oneStaysWhileItsDeletedDatasetIsBeingRestored` and `ResumedRestoreIT.aLaterBackupFinishesTheRestoreOfADeletedDataset`.
