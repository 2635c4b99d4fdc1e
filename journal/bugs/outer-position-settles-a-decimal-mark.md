# An unused position settled a value's decimal mark

**Found by** an independent test of the fixes of input, as a lead from reading. It was never released.

**How it showed.** With `rows=`, a row had the position `"52,5"` and the value `"1.234"`, which is ambiguous, and which 0.6.0 refuses. It was stored as 1.234 if the outer object had a position of its own with points, or if a later row had.

**Cause.** Rows that wait for their outer object were judged at its end, by the last mark that any position had shown. The outer object's counted too, though no row used it.

**Fix.** A waiting row keeps the mark that had been shown when it was read. The outer object's position shows its mark only to the rows that share it.

**Cost.** None that shows: two bytes for each waiting row.

**Test.** `FieldSourcesTest.neitherAnUnusedPositionNorALaterRowSettlesADecimalMark` and `thePositionThatARowGetsSettlesItsDecimalMark` fail without the fix.
