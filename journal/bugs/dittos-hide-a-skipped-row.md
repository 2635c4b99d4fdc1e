# Ditto marks made two rows one bad row

**Found by** an independent test of the fix for [stray quotes](stray-quotes-splice-rows.md).

**How it showed.** With `on_error=skip`, two rows with ditto marks in several cells were both left out, and one was reported.

**Cause.** `StrayQuotes` knows joined rows by a time and a position in them. Where the dittos stand for those, it saw a cell of two lines in a row that was bad anyway.

**Fix.** A bad record stops the input if two of its lines each have a row's cells (`WideLines`), whatever they hold.
The test also found joined rows that passed as a good one, with the halves as its sensor. Such a record stops the input too, unless its sensor is in the first column, as in an export.

**Cost.** A bad row with a note of several lines and that many separators stops `on_error=skip` too.

**Test.** `StrayQuotesTest.dittoMarksLeaveNoRowOutUncounted` tries dittos in every set of cells of two rows.
