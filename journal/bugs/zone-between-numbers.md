# A zone between numbers in a time format refused every row

**Found by** an independent test of the fix for a zone between quoted texts.

**How it showed.** `time_format=yyyyMMddzHHmm` refused `20270602UTC0915`, which 0.4.0 read.

**Cause.** An empty section took the place of the zone. It ended the run of fields of fixed width, which the time with its zone cut out needs.

**Fix.** The section stands only between two quotes.

**Cost.** None.

**Tests.** `TimeReaderTest.reads`.
