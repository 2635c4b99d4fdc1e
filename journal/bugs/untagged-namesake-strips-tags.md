# A namesake with no tags stripped a restore's tags

**Found by** an independent test of the fixes of backups.

**How it showed.** A feed replayed 1,000 tagged readings into a new cluster that declared none. After a backup, a restore gave them no tags.

**Cause.** The newest series was loaded first, and a stored reading keeps its tags.

**Fix.** Series that declared no tags are loaded after those that did. Among those that did, the newest still wins, since that is how tags are corrected.

**Tests.** `ArchiveTest.aNamesakeWithNoTagsStripsNone`. `BackupModelTest` now lets a reading that was sent again to a dataset with no tags have those that it was once saved with.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
