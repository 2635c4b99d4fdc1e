# The retention of older folders dropped what the cluster had lost

**Found by** an independent test of the fixes of backups.

**How it showed.** A retention was lifted and a history backed up. After a return to older folders, the next backup had 100 of 5,100 readings.

**Cause.** The source, as first seen, counted as a holder of all that the series gained later.

**Fix.** It counts as [kin](resent-reading-drops-archive.md), so the series' own retention holds.

**Tests.** `ArchiveTest.theRetentionOfOlderFoldersSparesWhatTheClusterLost`.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
