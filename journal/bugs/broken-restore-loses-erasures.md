# A restore that was finished with `--merge` lacked its erasures

**Found by** an independent test of erasing.

**How it showed.** A restore was killed once its dataset existed, or a feed's `PUT` failed it with 412. The merge exited with 0 and 0 to 28 of 100 erasures, and a replay stored the erased drivers.

**Cause.** Only the run that created a dataset added erasures, and nothing told a later run that a restore had made it.

**Fix.** The mark that creates a dataset says so. Whichever run may end that mark first adds the erasures that are lacking. A 412 is retried if the dataset is still the same. [The options](../a-restore-is-one-step.md#who-created-the-dataset).

**Cost.** A cluster with no room for the erasures now fails the merge too, and the message says how to do without them.

**Test.** `ResumedRestoreIT.aNewDatasetGetsItsMeasurementsAndErasuresEvenWithNoReadings`.
