# One junk record in a hundred stopped the ingest during a lull

**Found by** an independent test of the fixes of input. 0.6.0 stops at that lull even with no junk.

**How it showed.** A run met 2,000 reports with null values and 20 junk records, and exited with 1, at "20 bad records and 0 good ones".

**Cause.** Records with no value counted as good only once this run had had a value.

**Fix.** They always do. Whether their name is right is for the rules on missing values.

**Cost.** If a wrong option spoils only the few records that have a value, and the others hold nulls, those few become dead letters and do not stop the ingest.

**Test.** `BadRecordRatioTest.nullsOutweighSomeJunk`.
