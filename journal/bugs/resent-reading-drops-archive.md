# One resent reading let a namesake drop a lost cluster's archive

**Found by** an independent test of the fixes of backups.

**How it showed.** A feed sent one old reading to a new cluster. Deleting that dataset, or giving it a retention, dropped 5,000 readings that were never restored.

**Cause.** One shared reading made a dataset a holder. One list decided both what a plain restore loads and what leaves the repository.

**Fix.** A series has holders, which are known to have had all of it, and kin, which are inferred. Kin decide only what a plain restore loads.

**Cost.** After a restore that left no note, or one of 0.5.0, the older series outlasts a deletion or a shorter retention, until its own retention or a purge. A deleted namesake that shared a reading still takes it out of a plain restore; both commands name the `--series` that loads it.

**Tests.** `ArchiveTest.aDatasetThatHadOnlySomeOfALostClustersReadingsDropsNone`. `BackupRunTest.aRestoredClusterKeepsTheHistoryAndADatasetMadeAgainHasNone` had asserted this very loss. It now asserts that a plain restore has no old reading, and that the repository keeps them.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
