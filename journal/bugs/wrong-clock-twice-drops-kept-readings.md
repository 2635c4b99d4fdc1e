# Two backups under a wrong clock deleted an archive

**Found by** an independent test of the leads that a review had listed.

**How it showed.** A lone node and its backups shared a clock that was 800 days ahead for two backups. A deleted dataset's readings of ten days ago then left the repository, in silence.

**Cause.** The second witness of the time was the last backup, which had the same clock.

**Fix.** A repository has a time of its own, which does not follow a jump (`RepositoryTime`). [The options](../keeping-the-only-copy.md#a-jump-of-all-clocks).

**Cost.** After a long outage, readings outlive `--keep` by as long, until a backup is given `--yes`. Each says so.

**Test.** `ArchiveTest.noJumpOfAllClocksDropsAReadingUntilItIsConfirmed` and `regularBackupsAgeTheRepositoryUnasked`.
