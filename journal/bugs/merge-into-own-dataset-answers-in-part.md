# A merge into the saved dataset answered from a part

**Found by** an independent test of backups and restores.

**How it showed.** After a retention of `30m` for `30d`, a `restore --merge` was killed. A query got 200 with 20,000 of 600,000 readings.

**Cause.** A dataset was taken to have all that it ever had, so a merge into the very one that was saved marked nothing.

**Fix.** `ClusterState.lostSince` gives the times that a dataset may have lost since a cut: by a horizon, an accepted loss or a lifted erasure. Repositories, files and the notes of earlier restores all go by it. A note now has its cut.

**Cost.** After an accepted loss, a merge closes all the backup's times until it has loaded them, since a catalog does not say which were lost.

**Test.** `ArchiveTest.aMergeIntoTheSavedDatasetAddsWhatThatHasLostSince`, and `ResumedRestoreIT.theSavedDatasetRefusesWhatItsRetentionDroppedUntilThatIsBack` for both kinds of backup.
