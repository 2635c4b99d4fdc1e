# The backup after a lost one forgot its keep

**Found by** an independent test of [the fix that takes in lost backups](manifest-lost-with-its-copy.md).

**How it showed.** The only backup with `--keep forever` lost its manifest and the copy. One with no `--keep` then deleted expired readings unasked.

**Cause.** Only the manifest held the keep.

**Fix.** The note of a run's end holds it too, since a backup that adds nothing has no notes of parts. That costs one more listing. Release 0.5.0 wrote no such note, so the keep of its lost backup stays unknown.

**Test.** `LostBackupsTest.aShorterKeepThanTheLostOnesAsksFirst` fails without the fix.
