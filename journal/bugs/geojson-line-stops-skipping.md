# One broken line of GeoJSON stopped on_error=skip

**Found by** an independent test of loading.

**How it showed.** With a feature on each line, a line that was cut short refused the whole input, though in NDJSON it is one bad row.

**Cause.** One parser read all of the GeoJSON, and cannot go on past a syntax error.

**Fix.** With `on_error=skip`, GeoJSON whose first line is one whole feature gets a parser for each line. A syntax error inside a collection still stops it.

**Cost.** In such an input, a later feature that is spread over several lines is reported as bad rows. A broken first line still stops the input, since it may begin a collection.

**Test.** `MisreadsTest.aBrokenLineOfFeaturesIsTheOnlyOneLeftOut`.
