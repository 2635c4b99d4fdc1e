# A restore revived what a since lengthened retention had dropped

**Found by** an independent test of upgrades.

**How it showed.** 1,000 readings for 100, in a cluster that had once been restored by 0.5.0, or in two runs. 0.5.0 gave 100.

**Cause.** With no proof that the dataset had had them, the older series rightly kept those readings. But it also loaded them.

**Fix.** The times that the horizon of a series' kin has passed since the tie are set aside, unless `--keep` covers them. They stay in the repository.

**What failed.** An independent test broke the first version twice. It waited until the horizon fell, so a copy with no retention, or the next cluster, still revived them (`norDoesACopyWithNoRetention`).
And it took in the hour that held the horizon at the tie, and so hid 833 readings that no dataset had dropped (`aLongerRetentionHidesNothingOfTheHourThatARestoreLoadedInPart`). Both tests fail on that version. That one hour now errs towards coming back. They stay in the repository.

**Tests.** `ArchiveTest.aLongerRetentionRevivesNothingOfAnUnprovenRestoreAndLosesNothing` fails without the fix. `BackupModelTest` has the promise too, but its 300 seeds did not reach this. The script holds in both forms.
