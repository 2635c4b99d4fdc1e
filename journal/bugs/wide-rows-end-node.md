# A bad CSV row of very many cells ended a busy node

**Found by** an independent test of the limits.

**How it showed.** Beside a feed and slow uploads, eight clients sent a row of 520,000 short cells. A node of `512m` ran out of memory within about 10 s, in three runs of four.

**Cause.** To tell a bad row from a header, `LaterHeader` made a string of every cell, twice over: some 60 MB for one line of 1 MiB, in no account. `CsvTop` and `StrayQuotes` split lines in the same way.

**Fix.** `CsvLines`, which does all that splitting, stops at 16,384 cells, and `LaterHeader` keeps no more. Parsing that row now allocates 4 MB in place of 87. A wider row is still stored, refused or skipped as before.

**Cost.** A header of over 16,384 columns is refused. That is the width of a spreadsheet, and FastCSV's own limit for a header with quotes.

**Tests.** `WideCsvTest`.
