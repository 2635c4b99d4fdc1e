# Finishing a restore undid a correction

**Found by** an independent test of the fixes to backups.

**How it showed.** A restore broke off, and an hour that was whole was corrected. `--backup 1 --merge` exited with 0, and the hour had the 100 wrong readings beside the 100 right ones.

**Cause.** A merge loads all times again, and a lifted erasure refuses nothing. Before [a fix](lifted-erasure-takes-a-deleted-datasets-archive.md), a later backup's copy of the erasure had hidden that, but only in the same cluster.

**Fix.** A run that finishes a restore leaves out the matches of the dataset's own lifted erasures (`Corrections`), also from a file. [The options](../a-restore-is-one-step.md#corrections-meanwhile).

**Cost.** If the dataset has a lifted erasure, that run needs the catalog of a backup, which a cluster with lost readings gives only once the loss is accepted.

**Test.** `regressions/finished-restore-undoes-a-correction.py`, and `ResumedRestoreIT.aCorrectionInTheUnfinishedDatasetStays`.
