# Readings that only `--keep` held failed a sound backup

**Found by** an independent test of [the check of a new retention](history-expires-before-its-backup.md), which had caused it. No release has it.

**How it showed.** An operator lifted a retention, loaded history, backed up and set it again, as that check's message advises. The next backup exited with 1, since 100 readings were dropped and the last backup had 600.

**Cause.** It counted 500 that the cluster had dropped long before.

**Fix.** It leaves out what lay before the horizon at the last backup. The count of the objects that were fetched since the horizon last fell clears the drop too: any other dropped reading would make the drop larger.
My first try went by the heights of the fallen horizons, but a cluster forgets one once the horizon has passed it again.

**Test.** `regressions/kept-readings-fail-a-sound-backup.py`, which failed without the fix.
