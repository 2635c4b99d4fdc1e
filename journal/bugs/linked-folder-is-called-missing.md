# A folder that was moved and linked back counted as missing

**Found by** an independent reading of the backups' code.

**How it showed.** In a test the backup failed. With only old months behind the link, `--full` would have given them up.

**Cause.** `FolderStore` read through links, but did not list through them.

**Fix.** It lists through them too.

**Test.** `BackupRunTest.aFolderThatIsMovedAndLinkedBackIsNotGivenUp` fails without the fix.
