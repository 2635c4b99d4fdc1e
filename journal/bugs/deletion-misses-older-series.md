# A deletion missed the series of a cluster before the last

**Found by** an independent test of the fixes of backups.

**How it showed.** After two read-only restores, or one and an upgrade, a dataset was deleted, made again and purged. A plain restore gave it 5,010 readings for 10. 0.5.0 gave 10.

**Cause.** Each series was matched alone, by readings that the cluster still had. The oldest had none left.

**Fix.** `Lineage` passes kinship on: a dataset that stands for a series also stands for those that its source stood for. `FirstFormat` makes kin of one name's series, as 0.5.0 took them.

**Tests.** `ArchiveTest.norAfterTwoSuchRestoresWhenTheFirstClustersReadingsHaveExpired` and `aDeletionReachesEverySeriesOfThatNameInTheFirstFormat`.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
