# A restore that was resumed with `--to` could choose other tags

**Found by** an independent reading of the fixes of backups.

**How it showed.** In a test with three series, the second run wanted an angle that the first had left out, which a merge refuses.

**Cause.** Only the series with objects in the chosen times competed for the room among the tags.

**Fix.** All compete, and a restore declares the winners that its times need.

**Test.** `ArchiveTest.aRestoreOfSomeTimesChoosesNoTagsThatTheWholeOneLeftOut` fails without the fix.
