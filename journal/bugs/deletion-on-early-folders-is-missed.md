# A deletion on folders from before a dataset's first backup was missed

**Found by** `BackupModelTest`: seed 1640 was the one of 2,500 that failed.

**How it showed.** A plain restore had the deleted readings, if the dataset was deleted before a backup of the older folders had found the readings that it shares with its series.

**Cause.** The older folders know no moment of that series, and its dataset's id may be another's in their history.

**Fix.** The ledger keeps the cut that made each dataset, and that is its series' first sighting. Any folders that have the dataset know that moment, and no others do.

**Cost.** One number for each dataset, in the ledger and in a backup's catalog.

**Still open.** A dataset that was made before 0.5.1 has no such cut, and nor has one whose first backup comes 500 leaders later. Folders that 0.5.0 wrote cannot be given one.
Going by the id alone would take another history's dataset out of a plain restore. `aDeletionOnEarlyFoldersCountsForADatasetOfAnEarlierRelease` is expected to fail.

**Test.** `ArchiveTest.aDeletionOnFoldersFromBeforeTheFirstBackupCounts`, seen to fail without the fix. `RestoreStepsTest.aBackupIsToldTheCutThatMadeEachDataset` covers the nodes.
