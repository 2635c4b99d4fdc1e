# Open: a reading that expires between two backups is in neither

**Found by** the list of known limits.

**How it showed.** With a retention of 5 s and `--keep forever`, the next backup had 0 of 10 readings.

**Cause.** The cluster drops them, as its retention says, and does not know that a repository wants them.

**Not attempted.** No command can fetch what no node has. The cluster would have to keep expired rows until a backup has taken them, so a stopped timer would fill its disks, and a retention would no longer erase anything on time.

**Tests.** `known-issues/reading-expires-between-backups.py` is expected to fail.
