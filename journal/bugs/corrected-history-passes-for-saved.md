# Corrected history passed for saved

**Found by** an independent test of [the check of a new retention](history-expires-before-its-backup.md). 0.6.0 loses the readings too.

**How it showed.** After one backup, 100 old readings were erased and loaded again with the right values, and a retention dropped them. The next backup, with `--keep`, exited with 0 and had neither set.

**Cause.** Equal counts clear a drop, and the last backup's count included its erased readings. A correction usually has as many rows as it replaces.

**Fix.** That count leaves out what a restore would leave out. That ends the false alarm for an erasure before the retention, and brings one for an erasure after it: the note does not say at which cut the drop came. Accepting either count would pass over corrections that are loaded before their erasure, so `known-issues/erasure-after-a-retention-fails-a-sound-backup.py` stays open.

**Cost.** Once after a new retention, a backup reads the dropped objects that an erasure overlaps, if their tiles were written since the last.

**Test.** `regressions/corrected-history-passes-for-saved.py`, which failed without the fix.
