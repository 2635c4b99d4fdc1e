# CSV was refused if a quoted cell of its header held a line end

**Found by** an independent test of loading.

**How it showed.** A spreadsheet with a wrapped title over any column was refused for the width of its rows, or had every row skipped.

**Cause.** The header was looked for in physical lines.

**Fix.** `WrappedHeader` joins the lines of an open quote if they make one record that names a field and hides no row. Otherwise they go one
by one as before, so a title's inch mark or a stray quote changes nothing. An option names a wrapped title with a space for its line end.
Reading the top as records throughout was not possible, since the separator is not known yet and titles are free text.

**Cost.** None.

**Test.** `MisreadsTest.aTitleInTheHeaderMayBeWrapped` and `aStrayQuoteInTheHeaderHidesNoRow`.
