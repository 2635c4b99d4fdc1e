# Joined files with no header lost a row at each seam

**Found by** an independent test of the imports.

**How it showed.** `cat a.csv b.csv | gridfold import --columns ... -` exited with 0 though `a.csv` had no last line end. One reading was lost, and 47.5 before sensor 18 was stored as 47.518.

**Cause.** With `columns=`, any extra cells were passed over.

**Fix.** A row is bad if it is as wide as several of the good row above it, less the cells that they would share, and its further cells have a time, and a position in the right columns.
Judging by the cells alone would refuse trips, whose every row has a second place and time.
A first version also looked at the shared cell, and an independent test found that it missed rows that begin with an epoch time or a position. The line's first cell now stands in for that.
Another then found optional numbers refused behind a first cell that looks like a time, so the time must be in its own column, or at the shared cell's end.
A third found that this missed a clock in a column of its own, and took a long number's last digits for a time. Both are mended.
A fourth found that this mending lets two forms through again, as in 0.4.0: rows that begin with their time and end in an empty cell, and numeric times first whose first two digits differ at the seam. They are not fixed, and the script below does not have them.

**Cost.** A file of trips that leaves out the empty cells of unfinished ones needs its further columns listed, as do some with optional numbers: `optional-cells-refused`.

**What is left.** The input's first line has no row above it, a day with its month's name does not look like a time, and seconds with a varying number of decimals are not found at a cell's end: `joined-rows-pass-as-one`.

**Test.** `GluedRowsTest`.
