# An import exited with 0 though a file gave no reading

**Found by** an independent test of imports.

**How it showed.** One file of a list's import had its reports in an outer object, and counted as one row with no value.

**Cause.** Values were judged only over the whole import.

**Fix.** A file with no header that gives no reading makes the status 1. One that lacks some dataset's value is named.

**Cost.** Under `zero`, such a file's zeros are still stored once another file has shown the name, since a snapshot of parked cars looks the same. It is named.

**Test.** `PartedTableTest.aFileThatGaveNoReadingFailsUnlessItsHeaderShowsTheValue`.
