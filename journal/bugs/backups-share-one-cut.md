# Only the newest backup of an idle cluster could be restored

**Found by** an independent test of backups.

**How it showed.** Seven backups had one cut, and `--cut` took the last.

**Cause.** A cut was the only way to name a backup.

**Fix.** `restore --backup N` takes its number, which both commands print.

**Cost.** One option.

**Tests.** `RepositoryIT.eachBackupOfAnIdleClusterCanBeChosen`. It fails on 0.5.0. The script holds.
