# The backup after a lost manifest deleted that one's objects

**Found by** an independent reading of the backups' code.

**How it showed.** In a test, a reading that `--keep` covered, and that the cluster had since dropped, was gone.

**Cause.** Only the manifest named those objects.

**Fix.** A backup's notes of its parts stay until the next manifest, so a run that takes the same number tops them up. That needs the same cluster, `--parallel` and `--full`.

**Later.** Otherwise they were still deleted, so each manifest got [a copy](lost-manifest-drops-kept-readings.md). If that is lost too, the next backup now [takes the objects in](manifest-lost-with-its-copy.md) under a later number.

**Test.** `ArchiveTest.theNextBackupTakesOverTheObjectsOfALostManifest` fails without the fix.
