# One wide row of notes kept a node from taking writes

**Found by** an independent test of loading.

**How it showed.** A valid row of 150,000 quoted cells with a line end each (900 KB) took about 15 minutes to parse. After three of them, large writes got no reply. 0.4.0 took it in 0.1 s.

**Cause.** For each such cell, `StrayQuotes` built a list as wide as the row, and `CsvLayout.column` searched all columns for a field.

**Fix.** `CsvLayout` keeps each field's column, and the list is a view. The [limit on columns](wide-rows-end-node.md) alone would have left 10 s for each row.

**Test.** `WideCsvTest.theWorkForANoteDoesNotGrowWithTheColumns`.
