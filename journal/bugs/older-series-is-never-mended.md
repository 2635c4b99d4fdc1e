# A lost cluster's damaged object failed every backup

**Found by** an independent reading of the fixes of backups.

**How it showed.** In a test, each backup exited with 1, though the restored cluster had all of the object's readings.

**Cause.** `Mending` fetched again only from a series' own dataset.

**Fix.** It also takes a dataset that a restore's note proves to have had the object.

**Test.** `ArchiveTest.aRestoredClusterMendsTheLostOnesObject` fails without the fix.
