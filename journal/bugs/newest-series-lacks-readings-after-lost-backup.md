# After a lost backup and older folders, the newest series lacked most readings

**Found by** an independent test of [the fix that continues a lost increment's series](manifest-lost-with-its-copy.md), which caused it.

**How it showed.** An increment lost its manifest and the copy, and the cluster went back to folders from before it. The next backup was an increment, but began a new series.
A restore of that series gave 10 of 1,010 readings, with status 0. A plain restore was whole.

**Cause.** Whether a backup may be an increment went by the last manifest alone, though the series had gone on into the lost history.

**Fix.** The cluster must also have passed the moments to which the lost backups brought those series. **Cost:** that one backup is full, as it is with no manifest lost.

**Test.** `LostBackupsTest.aBackupOfFoldersFromBeforeTheLostOneIsFull` fails without the fix.
