# --partial refused a whole export with no last line end

**Found by** an independent test of the exports' seals.

**How it showed.** A CSV export of 20 rows without its last line end was refused, also with the `--partial` that the message advises.

**Cause.** With `--partial`, any sealed export that ended within a line counted as cut.

**Fix.** The last batch waits, and is taken if the seal shows the rows to be unchanged.

**Cost.** An export of 12 to 32 rows still needs its line end or `--partial`. Below about 20 rows the seal has few closing rows, so with `--partial` a last value that lost digits may pass.

**Tests.** `CutExportTest.withPartialAWholeExportNeedsNoLastLineEnd`.
