# A restore dropped an empty dataset's measurements

**Found by** an independent test of backups and restores.

**How it showed.** `speed` was declared for `cars` and `trucks`, and had no readings. After a restore it stored `wind`, and refused both.

**Cause.** Only the request that sets a mark carries the measurements. A dataset with no times to mark was made by another request.

**Fix.** That other way is deleted. Such a dataset gets a mark of the first millisecond of 1970, which ends once its erasures are declared.

**Cost.** Two more commands for each empty dataset.

**Test.** `ResumedRestoreIT.aNewDatasetGetsItsMeasurementsAndErasuresEvenWithNoReadings`.
