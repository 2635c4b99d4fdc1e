# A restore passed over an unreadable manifest, and loaded erased readings

**Found by** an independent test of erasing.

**How it showed.** Both copies of the newest manifest belonged to another user. `restore --backup 1` exited with 0 and all 100 erased readings.

**Cause.** `Repository.find` took the newest manifest that it could read for the newest.

**Fix.** It asks `LostBackups`, as a plain restore does. The note of a run's end now has the erasures and replacements too, so they outlast the manifest. If neither can be read just now, the restore fails. If both are lost for good, it warns, since nothing else could restore that repository.

**Cost.** That note grows with the erasures. `--backup` lists the objects once, as a plain restore does.

**Test.** `ErasedBackupsTest.anEarlierBackupIsNotReadWithoutTheErasuresOfAnUnreadableOne` and `erasuresAndReplacementsOutlastTheirManifest`.
