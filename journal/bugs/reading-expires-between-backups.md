# A reading that expires between two backups is in neither

**Found by** the list of known limits.

**How it showed.** With a retention of 5 s and `--keep forever`, the next backup had 0 of 10 readings.

**Cause.** The cluster drops them, as its retention says, and does not know that a repository wants them.

**Why no fix is possible.** A backup can save a reading only if, while the command runs, it is on a node or in the repository.
It is not in the repository, since it came after the last run, and the nodes are promised never to see the repository's credentials. It is not on a node, since a retention is promised to erase it and free its room, and the next run may be any time later.
So a fix must break one of those two promises. Holding the horizon for a backup would also let a stopped timer fill the disks, and keep personal data past its term.

**Tests.** Since 0.6.0 the backup [notices, and exits with 1](../one-history-for-each-repository.md#what-no-fix-can-end). `known-issues/reading-expires-between-backups.py` and `ArchiveTest.timesThatTheKeepCoversAndNoBackupSawAreNamed` check that.
