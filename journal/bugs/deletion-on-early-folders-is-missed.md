# Open: a deletion on folders from before a dataset's first backup is missed

**Found by** `BackupModelTest`: seed 1640 was the one of 2,500 that failed.

**How it showed.** A plain restore has the deleted readings, if the dataset is deleted before a backup of the older folders has found the readings that it shares with its series.

**Cause.** The older folders know no moment of that series, and its dataset's id may be another's in their history.

**Not attempted.** The ledger could keep the cut that made each dataset, which would be the series' first sighting.

**Test.** `OpenBackupBugsTest.aDeletionOnFoldersFromBeforeTheFirstBackupCounts` is expected to fail.
