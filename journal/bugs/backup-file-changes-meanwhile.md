# A backup file could change under a command

**Found by** an independent reading of the fixes of backups.

**How it showed.** In tests, the slower of two backups replaced the newer file, and a restore loaded a file that it had not checked.

**Cause.** Each command looked at the file only at its start.

**Fix.** Each compares the catalog again. The backup then keeps the other run's file as `.old`, and the restore stops.

**Tests.** `BackupFileTest`.
