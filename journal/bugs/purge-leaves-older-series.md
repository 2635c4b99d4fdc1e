# A purge left a lost cluster's series

**Found by** an independent test of the fixes of backups.

**How it showed.** `--purge` exited with 0, and a plain restore made the dataset with 5,000 readings.

**Cause.** A lost cluster's series was taken only if the name had no deleted one.

**Fix.** If no dataset has the name, a purge takes all its series, and asks about all.

**Tests.** `ArchiveTest.aPurgeOfAFreeNameTakesALostClustersDatasetToo`.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
