# Mending gave up a sound object that was the only copy

**Found by** an independent test of the fixes of backups.

**How it showed.** After an accepted loss, one backup could not read an object. It dropped it and exited with 0, and a restore gave 1,200 of 2,200 readings. 0.5.0 gave all.

**Cause.** The rows fetched for a whole hour were compared with one object's, so other readings hid the loss.

**Fix.** An object that is only unreadable is replaced only if the cluster gives as many rows as all that the series has of the hour. Otherwise it stays, and the backup exits with 1.
A full backup fetches the new readings with the old, so they could still hide a loss that was accepted before 0.5.1. It therefore replaces no unreadable object, and `--full` asks before it gives one up.

**Cost.** If the repository has readings of that hour twice, or some arrive during the backup, an object that stays unreadable needs `--full` and a yes. `--full` now asks even if the cluster has all of its readings.

**What is left.** An object that is missing or corrupt is judged by its own rows. After a loss that was accepted before 0.5.1, the hour's other readings can pass for them.
The stricter count was not tried for these: it would keep every such object from being mended in an hour that the repository has twice.

**Tests.** `ArchiveTest.anHoursOtherReadingsDoNotReplaceAnUnreadableOnlyCopy` and `norDoItsNewerReadingsInAFullBackupAfterALossThatNoLedgerDated`. `newerReadingsDoNotPassForThoseOfAMissingObject` is expected to fail.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
