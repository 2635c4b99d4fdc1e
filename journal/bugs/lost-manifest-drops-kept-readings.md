# The backup after a lost manifest deletes kept readings

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of backups.

**How it showed.** With `--keep forever`, 100 of 1,100 readings were left. 0.5.0 loses them too after `--full`.

**Cause,** by reading. `Lineage.with` takes over objects only for datasets in the present catalog, and `BackupRun.adopt` passes over the parts of a full backup.

**To try.** Give such objects to the series with their source, and adopt full parts. Delete no noted object whose readings the cluster may lack.

**Test.** `known-issues/lost-manifest-drops-kept-readings.py`, which is expected to fail.
