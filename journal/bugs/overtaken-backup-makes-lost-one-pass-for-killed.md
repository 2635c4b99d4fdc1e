# After two backups at once, a lost one passed for a killed run

**Found by** an independent test of [the fix that takes in lost backups](manifest-lost-with-its-copy.md).

**How it showed.** Two backups overlapped, and the quicker's manifest and copy were lost. The next backup left 100 of 1,100 readings.

**Cause.** The quicker had deleted both notes of its run. The slower then noted its start under the same number, and that note stood alone.

**Fix.** The note of a run's end stays until the next backup, which takes a later number. That costs one tiny object.

**Test.** `LostBackupsTest.theStartOfASlowerRunDoesNotMakeOnePassForKilled` fails without the fix.
