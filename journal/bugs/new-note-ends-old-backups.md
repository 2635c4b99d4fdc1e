# A new restore's note made the backups of 0.5.0 crash

**Found by** an independent test of the fixes of restores.

**How it showed.** After going back to 0.5.0 with the new command, each backup ended with a `NullPointerException`.

**Cause.** The new notes had another form in the same folder.

**Fix.** They have the old fields too. A folder of their own was tried first, but 0.5.0 then missed a deletion (`old-backup-misses-new-note`).

**Test.** `ArchiveTest.aRestoresNotesHaveWhatTheLastReleaseReads` fails without the fix.
