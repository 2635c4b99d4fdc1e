# A second header with none of the known names was skipped as one bad row

**Found by** an independent test of loading.

**How it showed.** With `on_error=skip`, the rows below `id,ts,x,y,speed` were read in the first header's order.

**Cause.** `LaterHeader` took a row for a header only if it had a known name.

**Fix.** A row of full width whose cells are distinct words with no digit stops the input too. Such lines directly below a header are units,
and stay bad rows.

**Cost.** A line of junk that has just that shape stops the input too, since nothing tells it from a header. `CsvMistakesTest` had one, and now
repeats a word in it.

**Test.** `MisreadsTest.aSecondHeaderOfUnknownNamesStopsEvenSkipping`.

**Follow-up.** An independent test of this fix found files that 0.4.0 loaded with `on_error=skip` and that were now refused: units below an empty line or with CR CR LF,
descriptions below units with a digit, and a footer. Now a header reaches down to the first row with data. A line of unknown names is a bad row, and stops the input only
once a row with data follows, since only that can be misread. Without skipping it is reported as a bad row, as in 0.4.0. Junk of that shape between rows still stops the input.
`CsvMistakesTest.unitsAndFootersAreOnlyBadRows` and `aHeaderOfUnknownNamesEndsTheInputOnceARowFollows` show it.
