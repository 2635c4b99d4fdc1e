# Deleting a new cluster's own dataset dropped the lost cluster's archive

**Found by** an independent test of backups.

**How it showed.** The operator deleted the new cluster's `speed`, as `restore` advised, and restored. The next backup held 105 of 1,100 readings, and exited with 0.

**Cause.** A deletion removed every series of that name.

**Fix.** A series names the datasets that have held its readings, and counts as deleted only once those are gone. A mere namesake can neither delete it nor shorten its retention. [The design](../one-identity-for-a-series.md) has the options that lost.

**Cost.** Manifests have format 2, which 0.5.0 does not read.

**Tests.** `ArchiveTest.deletingANewClustersOwnDatasetSparesTheLostClusters`, `aDatasetThatIsDeletedByMistakeAndRestoredKeepsItsArchive` and `aNamesakesRetentionDoesNotAgeTheLostClusters`. They fail on 0.5.0. The script holds.
