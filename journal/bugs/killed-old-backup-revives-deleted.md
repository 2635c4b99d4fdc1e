# What a killed backup of 0.5.0 had left brought a deleted dataset back

**Found by** an independent test of [the fix that takes in lost backups](manifest-lost-with-its-copy.md).

**How it showed.** A backup of 0.5.0 was killed before a part ended. After the upgrade a dataset was deleted, got 10 new readings and was backed up. A plain restore gave 6,060. That fix had caused it.

**Cause.** Such objects look like those of a lost backup. They became a living series, which no deletion reached unless an earlier backup had a dataset of that name.

**Fix.** Objects that no note describes are set aside: kept and named, but loaded only on request. That replaces the guess that they belong to their namesake.

**Not chosen.** Setting them aside only if the last manifest is of this cluster's history fails if the killed backup was the first. Deleting them loses a lost backup's readings.

**Cost, and still open.** A plain restore lacks the readings that only a lost backup with no notes had, and `--series` gives them no tags. They age only by the retention that their name had in the backup before, so without one they stay until `--purge`. A copy by `--dataset --as` has them, which is why the script still fails with `--expired`. `OpenBackupBugsTest` has a test for each of the two.

**Test.** `LostBackupsTest.aKilledRunOfTheLastReleaseRevivesNoDeletedDataset` fails without the fix. Two older cases there now expect such readings to be kept, where they expected them in a plain restore.
