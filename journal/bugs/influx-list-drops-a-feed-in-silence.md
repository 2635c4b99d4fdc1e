# A feed with other field names left no trace

**Found by** an independent test of other programs' formats.

**How it showed.** A client of InfluxDB wrote `speed_kmh` and `battery` to the bucket `speed,soc`. It got 204, and nothing was stored or counted.

**Cause.** Only the JSON reply counted missing values, and that only under `skip`.

**Fix.** Every write counts them in `Gridfold-Missing` and in a metric, under `zero` too. The status names a dataset whose rows have no value. A 400 was not chosen: such clients send other measurements to the same bucket, and one batch cannot tell those from a wrong name.

**Cost.** The rows are still acknowledged. A sound feed into the same dataset through the same node keeps the warning away; the header and the metric still count.

**Test.** `SeveralDatasetsTest.aReplyCountsTheValuesThatLinesLacked`, `ValuelessFeedsTest` and `TextWaysInIT`.
