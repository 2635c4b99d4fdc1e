# A trial cluster's backup dropped a live cluster's readings

**Found by** an independent reading of the fixes of backups.

**How it showed.** In a test, a second cluster restored a dataset, deleted it, and backed up to the live cluster's repository. That backup had none of the readings.

**Cause.** Every restore was taken for the recovery of a lost cluster.

**Fix.** A note proves nothing once its series has grown. The readings are set aside, and live again with their cluster's next backup.
If the series has not grown, nothing tells the copy from a recovery. The earlier backups then still have the readings, and the live cluster's next one fetches all again.

**Test.** `ArchiveTest.deletingACopyOfAClusterThatWentOnDropsNothing` fails without the fix.
