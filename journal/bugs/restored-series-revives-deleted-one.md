# A plain restore brings deleted readings back

**Found by** an independent test of the second fixes of backups.

**How it showed.** You deleted a dataset of two series, and restored one with `--series` before the next backup. In the trial that concerned 5,000 readings.

**Cause,** by reading. `Lineage.withHeirs` ties every dataset of the one series to the other, though the restore's note left that out.

**Open.** No fix has been tried. Let a dataset that has a note inherit only what the note names.

**Test.** `known-issues/restored-series-revives-deleted-one.py`.
