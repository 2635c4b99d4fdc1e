# No command restored a repository into 0.5.0

**Found by** an independent test of upgrades.

**How it showed.** With tags and a retention, the restore failed with `unknown parameter "retention"`.

**Cause.** It made the dataset with both in one request, which 0.5.0 lacks.

**Fix.** After a 400 it sends them one after the other, as 0.5.0's command does.

**Test.** `InterruptedRestoreIT.aNodeOfTheLastReleaseGetsThemOneAfterTheOther` fails without the fix. The script holds.
