# A retention dropped history that no backup had, and the backup exited with 0

**Found by** an independent test of the stated limits.

**How it showed.** Readings 60 days old were loaded after one backup, and a retention of 30 days was set. The next backup, with `--keep 400d`, exited with 0 and had 10 of 110.

**Cause.** A backup noticed only dropped times that lay after the last one. By then the cluster is the same as one that never got the readings.

| option | verdict |
| --- | --- |
| Fail after every jump of a horizon | Also fails those who back up first, as they should |
| Fail if a tile of those times was written since | A small dataset has one tile, so a live feed always has |
| Put each chunk's oldest time in the ledger | Exact, also as the horizon creeps. It changes the batches, the reports and every entry on the hot path, and needs a feature level |
| Scan for rows since the last backup's cut | The cluster does not know that cut. A search for it does not fit in the two seconds for which writes are paused |
| Compare counts alone | A repository holds some readings twice |
| **Note the count and the tiles' last write, and fail unless either clears the drop** | Chosen. The tiles clear large datasets, and the count small ones |

**Fix.** The node that takes the command counts what it would drop. That is exact, since the command runs only on a dataset that was not written meanwhile. The leader adds a note in the same entry, in the form that restores use, so no format changes and nodes of 0.6.0 keep it. The next backup with `--keep` saves what it can, names both counts and exits with 1. It cannot save the readings without breaking the retention.

**Cost.** Setting a retention takes one query more, of 0.7 s at most. A backup exits with 1 once for nothing if such a tile was written and the counts differ, as with repeats or a count that failed. A leader of 0.6.0 leaves no note.

**What is left.** A late reading that the horizon reaches in its usual steps before the next backup. Only the third option would show it.

**Test.** `regressions/history-expires-before-its-backup.py`, and `UnsavedDropIT`.
