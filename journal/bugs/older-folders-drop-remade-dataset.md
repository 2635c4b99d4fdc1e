# After older folders, an old restore's note dropped the cluster's own archive

**Found by** an independent test of backups.

**How it showed.** The backup said "The older readings stay", and held 100 of 1,120.

**Cause.** A note named datasets, and counted against every later series of such a name.

**Fix.** A note names the series that it loaded, by their ids. One of 0.5.0 counts only for series of that format, and not for a later dataset of its own cluster.

**Tests.** `ArchiveTest.anOldRestoreDoesNotCountAgainstALaterDataset`. It fails on 0.5.0. The script holds.
