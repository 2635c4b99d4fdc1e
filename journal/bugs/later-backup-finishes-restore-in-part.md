# A later backup opened times that it had dropped

**Found by** an independent test of the operator's tools.

**How it showed.** A restore with `--as` broke off amid an hour. The live retention dropped that hour, a backup ran, and `--merge` exited with 0. The hour then had 1,000 of 2,000 readings.

**Cause.** Any backup with a higher cut ended a mark at all times. But a later backup has an earlier one's readings only from some time on.

**Fix.** A merge takes the older times from the backup that the mark names. If that is gone, the mark stays for them (`RestoreReach.timesFor`). [The options](../a-restore-is-one-step.md#a-later-backup).

**Cost.** At first it took [any loss of the oldest object for a trim](rewrite-leaves-a-restore-unfinished.md).

**Test.** `ResumedRestoreIT.aLaterOneThatHasDroppedSomeTimesOpensThemOnlyWithTheFirst`.
