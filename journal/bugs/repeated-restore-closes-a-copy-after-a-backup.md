# A repeated restore closes a finished copy after one more backup

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of repeated restores.

**How it showed.** `restore --to --as` ended, and a backup added a later reading. The same command with `--merge` then made the copy give 503.

**Cause.** `RepositoryReadings.unnotedContent` hashes the objects of all times.

**To try.** Hash only those of the chosen times.

**Test.** `known-issues/repeated-restore-closes-a-copy-after-a-backup.py`, which is expected to fail.
