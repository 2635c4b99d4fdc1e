# `restore --dry-run` passed restores that fail

**Found by** an independent test of backups.

**How it showed.** Tags that did not fit, a bad `--as`, and readings that had all expired within their hour each passed.

**Cause.** Only the real restore looked at the first two, and the dry run counted by the hours' ends.

**Fix.** Both check the tags and the name before anything else, and the dry run counts the rows that it reads.

**Tests.** `RepositoryIT.aDryRunFailsWhereTheRestoreWould`. It fails on 0.5.0. The script holds.
