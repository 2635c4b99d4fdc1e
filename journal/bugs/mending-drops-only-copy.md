# Mending gave up a sound object that was the only copy

**Found by** an independent test of the fixes of backups.

**How it showed.** After an accepted loss, one backup could not read an object. It dropped it and exited with 0, and a restore gave 1,200 of 2,200 readings. 0.5.0 gave all.

**Cause.** The rows fetched for a whole hour were compared with one object's, so other readings hid the loss.

**Fix.** An object that is only unreadable is replaced only if the cluster gives as many rows as all that the series has of the hour. Otherwise it stays, and the backup exits with 1.
This is still a count. With `--full`, readings that came since the last backup can hide a loss, and an object that is missing or corrupt is judged by its own rows.

**Cost.** If the repository has readings of that hour twice, or some arrive during the backup, an object that stays unreadable needs `--full` and a yes.

**Tests.** `ArchiveTest.anHoursOtherReadingsDoNotReplaceAnUnreadableOnlyCopy`.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
