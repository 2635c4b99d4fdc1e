# A power loss took a new folder repository

**Found by** an independent test of the operator's tools.

**How it showed.** On a file system that keeps only what was synced, the first backup was gone.

**Cause.** The name of the folder that the backup had made was never synced.

**Fix.** Its parent is synced when it is made.

**Tests.** `RepositoryIT.aNewFoldersOwnNameIsSynced`. It fails on 0.5.0. The script holds.
