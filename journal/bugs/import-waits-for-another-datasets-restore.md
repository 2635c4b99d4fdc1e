# An import waits for another dataset's restore

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of input.

**How it showed.** A CSV with an unused `heading` column stored nothing in 40 s. No release has it.

**Cause,** by reading. `ExportSources.anyHolds` asks each dataset with that tag, and takes its lasting 503 for a passing one.

**To try.** Stop at once and name `--drop-tags`, or pass over a dataset whose restore has not reached that time.

**Test.** `known-issues/import-waits-for-another-datasets-restore.py`, which is expected to fail.
