# A long radius kept other clients' writes out

**Found by** an independent test of questions.

**How it showed.** Two queries, each of 50,000 points with a `radius` of a million digits, held the parsing threads. Another client's large write had no reply in 20 s.

**Cause.** The text was parsed for each point.

**Fix.** It is parsed once for its feature. The write then took 0.2 s.

**Test.** `GeoJsonObjectTest`. It was not run on the old code, whose method took the text.
