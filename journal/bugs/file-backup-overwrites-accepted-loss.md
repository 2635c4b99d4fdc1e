# After an accepted loss, a backup replaces the file with the only copy

**Found by** an independent test of the fixes of backups.

**How it showed.** After `accept-loss`, `backup FILE` exited with 0 and wrote 0 readings over 1,000. 0.5.0 does so too.

**Cause.** A backup's catalog says nothing of accepted losses.

**Fix.** The ledger keeps each dataset's last cut with an accepted loss, and the catalog carries it. A file from before that cut needs `--overwrite`. Nor does [mending](mending-drops-only-copy.md) give up an object from before it.
Comparing numbers of readings would not do, since a feed hides a loss and a retention looks like one.

**Cost.** One `--overwrite`, even after the file has been merged back. Damage to that dataset's older objects then takes `--full`. A loss that was accepted before every node ran 0.5.1 is not recorded.

**Tests.** `BackupFileTest`, `AcceptedLossTest` and `ArchiveTest.anObjectThatIsBrieflyMissingAfterAnAcceptedLossIsNotGivenUp`. The first and last fail with the comparison taken out. `known-issues/file-backup-overwrites-accepted-loss.py` holds.
