# An import waited for another dataset's restore

**Found by** an independent test of the fixes of input.

**How it showed.** A CSV with an unused `heading` column stored nothing in 40 s. No release has it.

**Cause.** `ExportSources.anyHolds` asked each dataset with that tag, and took its lasting 503 for a passing one.

**Fix.** It passes over a dataset whose restore has not loaded that time. Such a dataset gives no export of it either.

**Not chosen.** Stopping with the advice `--drop-tags` would refuse a sound file.

**Cost.** A tiny or sorted export from before that restore counts as [another cluster's](tiny-or-sorted-export-loses-tags.md).

**Test.** `UnfinishedRestoreIT.aResumedRestoreClosesNothingAgainAndHoldsUpNoImport`. The script failed before, and holds.
