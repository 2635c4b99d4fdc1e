# A backup that outlived a return to older folders missed readings for good

**Found by** an independent test of backups.

**How it showed.** A paused backup went on in another history, and exited with 0. It and all later ones had 10 of 1,010 readings.

**Cause.** The history was compared once, before the parts were opened.

**Fix.** `Fetcher` admits a stream only if it is of the same history as all the others of its run. Otherwise the run fails, and the next is full.

**Tests.** `BackupFaultsTest.aBackupThatOutlivesAReturnToOlderFoldersFails`. It fails on 0.5.0. The script holds.
