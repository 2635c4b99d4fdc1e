# An empty series with sensors got 500

**Found by** an independent test of questions. No release had it.

**How it showed.** `from` equal to `to`, with `step` and `with=sensors` or `percentiles`.

**Cause.** `http.Tallying` added up each place's first window before it looked whether there was one.

**Fix.** With no windows it has no places left.

**Test.** `RequestMemoryTest.anEmptySeriesHasNothingToAddUp`.
