# No backup could be restored if an older cluster had other tags

**Found by** an independent test of backups.

**How it showed.** With `heading` in one cluster and `bearing` in the next, backups exited with 0, and every restore failed.

**Cause.** A restore joined the tags of all series of a name, which may pass a dataset's limits.

**Fix.** The newest series' tags are declared, and then each older tag that still fits. The restore names a series that loses any, and `--series` loads that one whole. Refusing the backup would have left the new cluster with none.

**Cost.** One option.

**Tests.** `ArchiveTest.tagsThatDoNotFitAnOlderClustersStillRestore` and `RepositoryIT.theNewestClustersTagsWinAndOlderOnesThatDoNotFitCanBeHad`. They fail on 0.5.0. The script holds.
