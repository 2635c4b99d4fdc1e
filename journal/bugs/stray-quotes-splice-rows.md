# Stray quotes in neighbouring rows made one reading of two

**Found by** an independent test of loading.

**How it showed.** With ditto marks in a column before the time or the position, the write got 200. Every second row was gone, and had given its time, place and value to the one before.

**Cause.** The check looked for a whole row inside the quoted cell. Between neighbours the cell holds only the end of one row and the start of the next.

**Fix.** `StrayQuotes` also joins the cell's last line to its first. If the first completes the row, the last reaches just to this column, and the joined line has a date or a position where those belong, the input is refused.
Short cells are no longer passed over. A note of several lines would need exactly those separators and that data to be mistaken. In the last column, where any first line completes the row, a list of numbers is not enough.

**Test.** `StrayQuotesTest`, with the quotes and with notes in each of six columns.

**Follow-up.** An independent test of this fix got past it with ditto marks in three columns. The first two make one cell, so the cell with the line end
opens and closes in different columns, and the width still comes out right. The same goes for marks in different columns, where skipping dropped two rows and reported one.
Now the first line is also counted from the row's end and the last from its start. If together they show a date and a position, the input is refused.
That asks for more than the first check does, as the separators prove less here. `StrayQuotesTest.dittoMarksInSeveralColumnsSpliceNoRows` shows it.

A third test put the ditto marks between the numbers, so that no one cell held both a date and a position. A cell with a line end that begins and ends with the separator is now refused too,
unless it may be a sensor: `StrayQuotesTest.dittoMarksBetweenTheNumbersSpliceNoRows`.
