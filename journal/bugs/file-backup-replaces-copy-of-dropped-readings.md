# A file backup replaced the only copy of what a mistyped retention dropped

**Found by** an independent test of backups and restores.

**How it showed.** After `30m` for `30d` and its correction, the nightly `backup FILE` replaced 10,000 readings by none, with status 0.

**Cause.** The check compared names, ids, the history and accepted losses, but no retentions.

**Fix.** It refuses if the dataset has dropped times of the file's, and its retention is shorter or its horizon has fallen since. It also refuses while a mark names the file. Reading the file for such rows would be exact, but would stall the open stream for as long.

**Cost.** After a change of retention, the next backup to that file needs `--overwrite`.

**Test.** `BackupFileTest.soDoesOneFromBeforeAChangedRetentionOrThatIsBeingRestored`.
