# A lost backup's readings outlived their dataset's deletion, and no restore ended their marks

**Found by** an independent test of [the fix that takes in lost backups](manifest-lost-with-its-copy.md).

**How it showed.** A new cluster restored the backup before the lost one, backed up, and deleted the dataset. After 10 new readings and a backup, a plain restore gave 1,010. In `lost-backups-restore-never-ends`, a restore of a later backup left queries with 503.

**Cause.** The lost backup's objects got a new series with a family of its own. The restore's target became kin of the old series only, and later backups continued the new one.

**Fix.** A part that was fetched since the very cut of its dataset's series continues that series. Any other may be of another history, whose tags have other codes, so it only shares the family and kin.

**Still open.** The marks of a lost backup end only if its series is continued past their cut. It is not if that backup was full, or the first of the dataset, or the last of its cluster, or followed another lost one. `OpenBackupBugsTest.theNextBackupContinuesTheSeriesOfALostFullOne` is expected to fail.

**Test.** `LostBackupsTest.aNewClustersDeletionCountsForTheirReadings` and `theNextBackupContinuesTheLostOnesSeries` fail without the fix.
