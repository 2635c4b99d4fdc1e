# With decimal=comma, the JSON number 47.125 was stored as 47125

**Found by** an independent test of loading.

**How it showed.** `decimal=comma`, needed for positions in text or for another file of the same import, multiplied each bare number with
three decimals by 1,000. Without the option such a number was refused as ambiguous beside positions with commas, in line protocol too.

**Cause.** Numbers and strings went to `RowDraft.set` alike, so the reader of values did not know that a number's grammar has no groups.

**Fix.** JSON, GeoJSON and line protocol hand bare numbers to `RowDraft.setNumber`, and their point is always decimal. A doubtful quoted
value in line protocol is no longer told to give `decimal=`, which that format refuses.

**Cost.** None.

**Test.** `MisreadsTest.aBareNumberHasNoGroups`.
