# Backups that exited with 1 deleted the last whole one

**Found by** an independent test of backups.

**How it showed.** After an object went missing, six failed backups pushed out the only whole one.

**Cause.** Cleaning up came before the verdict, and counted every manifest.

**Fix.** A manifest names its damaged objects. Only one with none cleans up, or counts among the seven. Such a backup is still written, since the new readings would otherwise be in none.

**Cost.** Nothing ages out of the store while backups fail.

**Tests.** `BackupFaultsTest.backupsThatAreNotWholeDeleteNothingAndDoNotCount`. It fails on 0.5.0. The script holds, but no longer reaches this fix, since its backups now mend the object.
