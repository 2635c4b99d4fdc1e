# A restore revived what a since lengthened retention had dropped

**Found by** an independent test of upgrades.

**How it showed.** 1,000 readings for 100, in a cluster that had once been restored by 0.5.0, or in two runs. 0.5.0 gave 100.

**Cause.** With no proof that the dataset had had them, the older series rightly kept those readings. But it also loaded them.

**Fix.** When the horizon of a series' kin falls, the times that it had passed since the tie are set aside, unless `--keep` covers them. They stay in the repository.

**Tests.** `ArchiveTest.aLongerRetentionRevivesNothingOfAnUnprovenRestoreAndLosesNothing` fails without the fix. `BackupModelTest` has the promise too, but its 300 seeds did not reach this. The script holds in both forms.
