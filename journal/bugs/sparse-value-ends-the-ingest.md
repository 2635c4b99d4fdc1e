# With a rare value, 1% of junk ended the ingest

**Found by** an independent test of the clients and connectors.

**How it showed.** One record in 2,000 had the value, and one in 100 was broken. The ingest stopped at 400 bad records and 20 good ones, at every start.

**Cause.** Sound records with no value counted in neither ratio.

**Fix.** Once some record has had a value, they count as good in both.

**Cost.** If most records lack the value and the others turn bad, those now become dead letters and do not stop the ingest.

**Test.** `BadRecordRatioTest.soundRecordsWithoutARareValueOutweighSomeJunk` fails without the fix.
