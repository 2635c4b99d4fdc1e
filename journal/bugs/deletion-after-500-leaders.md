# After 500 leaders, a deletion missed the lost cluster's readings

**Found by** an independent reading of the fixes of backups.

**How it showed.** In a test, a plain restore revived them.

**Cause.** An older series knew the restored dataset only by the moment of the restore, and a ledger remembers 500 leaders.

**Fix.** Each backup gives the whole family a new sighting of the dataset. The restore's proof still lapses, so the older readings are then set aside, and stay until they are purged or age out.

**Test.** `ArchiveTest.aDeletionReachesALostClustersSeriesAfterManyLeaders` fails without the fix.
