# A new restore's note made the backups of 0.5.0 crash

**Found by** an independent test of the fixes of restores.

**How it showed.** After going back to 0.5.0 with the new command, each backup ended with a `NullPointerException`.

**Cause.** The new notes had another form in the same folder.

**Fix.** They have a folder of their own.

**Test.** `ArchiveTest.aRestoreLeavesNoNoteWhereTheLastReleaseWouldMisreadIt` fails without the fix.
