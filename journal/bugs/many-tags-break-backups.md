# 1,000 datasets with the largest tags could not be backed up

**Found by** an independent test of the limits.

**How it showed.** Both kinds of backup failed as "damaged".

**Cause.** The catalog of 9 MB had a page's limit of 8 MiB.

**Fix.** It has a limit of its own, which follows from the number of datasets.

**Cost.** 0.5.0 cannot read such a file.

**Tests.** `BackupFaultsTest.theMostDatasetsWithTheLongestTagsAreBackedUp`. It fails on 0.5.0. The script holds.
