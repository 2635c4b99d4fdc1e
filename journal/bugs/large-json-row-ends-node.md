# Two legal JSON writes ran a node of 512m out of heap

**Found by** an independent test of the limits.

**How it showed.** Each had one reading under `rows=`, with 32 MB under a key that is not read.

**Cause.** The first row, and any that waited for the outer object, were copied as text, which no lease counted.

**Fix.** No text is copied. A row waits as its converted fields, and those are leased.

**Cost.** A node may answer 413 or 429 for very many waiting rows. It could not have stored most such requests anyway.

**Test.** `BodyParserTest.rowsThatWaitForTheirOuterObjectAreLeased`. All nine of the script's writes get 200.
