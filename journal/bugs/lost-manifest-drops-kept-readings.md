# The backup after a lost manifest deleted kept readings

**Found by** an independent test of the fixes of backups.

**How it showed.** With `--keep forever`, 100 of 1,100 readings were left. 0.5.0 loses them too after `--full`.

**Cause.** One file alone said what a backup's objects were. [Taking over its parts](lost-manifest-loses-its-objects.md) worked only for datasets that the same cluster still had, and with the same options.

**Fix.** Each manifest is written a second time, under `copies/`, before anything is deleted. A backup exists while either file does, and is read from whichever is sound.

**Not chosen.** Rebuilding a manifest from the parts' notes. They lack the tags, the retention and what the backup had decided about older objects.

**Cost.** One more small object for each backup, and a second listing wherever there was one of the manifests. A run that cannot write the copy exits with 1, though its backup stands.
Deleting a manifest no longer takes its backup back. One that 0.5.0 wrote has no copy.

**Later.** [Losing both files](manifest-lost-with-its-copy.md) costs no reading either, and a lost one is written again.

**Test.** `ArchiveTest.oneLostOrDamagedManifestCostsNoReading` and `aNewClusterTakesOverALostManifestsObjects`, seen to fail without the fix. The script holds, also with `--full` and `--damaged`.
It no longer expects a backup to stop at one damaged file. Three older tests now take the copy away too, and assert what they did.
