# Open: after an accepted loss, a backup replaces the file with the only copy

**Found by** an independent test of the fixes of backups.

**How it showed.** After `accept-loss`, `backup FILE` exited with 0 and wrote 0 readings over 1,000. 0.5.0 does so too.

**Cause.** A backup's catalog says nothing of accepted losses.

**Attempt.** None was built, for lack of time. The catalog would need the cut of the last accepted loss, which changes the server and the format. That would also make [mending](mending-drops-only-copy.md) exact. Comparing numbers of readings would not do, since a feed hides a loss and a retention looks like one.

**Tests.** `known-issues/file-backup-overwrites-accepted-loss.py` is expected to fail.
