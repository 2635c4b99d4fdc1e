# Backups exit with 0, and drop readings that were never restored

**Found by** an independent test of the second fixes of backups.

**How it showed.** You give no `--keep`, restored an earlier backup, and then deleted that dataset. In the trial that concerned 5,000 readings.

**Cause,** by reading. A restore's note names a series by its id alone, and not by the cut that it had reached.

**Open.** No fix has been tried. Note that cut, and treat the restore as partial if the series has gone on since.

**Test.** `known-issues/earlier-restore-drops-later-readings.py`.
