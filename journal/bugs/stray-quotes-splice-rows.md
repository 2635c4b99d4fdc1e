# Stray quotes in neighbouring rows made one reading of two

**Found by** an independent test of loading.

**How it showed.** With ditto marks in a column before the time or the position, the write got 200. Every second row was gone, and had given its time, place and value to the one before.

**Cause.** The check looked for a whole row inside the quoted cell. Between neighbours the cell holds only the end of one row and the start of the next.

**Fix.** `StrayQuotes` also joins the cell's last line to its first. If the first completes the row, the last reaches just to this column, and the joined line has a date or a position where those belong, the input is refused.
Short cells are no longer passed over. A note of several lines would need exactly those separators and that data to be mistaken. In the last column, where any first line completes the row, a list of numbers is not enough.

**Test.** `StrayQuotesTest`, with the quotes and with notes in each of six columns.
