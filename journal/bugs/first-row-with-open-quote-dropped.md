# A first row with a stray quote was taken for a title

**Found by** an independent test of the checks for stray quotes.

**How it showed.** With `columns=`, three rows of which the first began with a quote got 200, and two were stored. The same quote in the second row got 400.

**Cause.** The search for the first row saw such a line as one cell, and passed over it as a title. So did the check for rows above a header.

**Fix.** Both judge a line with an open quote without its quotes, if it then holds a reading. The rows' parser then refuses it like any other.

**What is left.** An independent test found valid input that is now refused: a cell of two lines in the first record looks like an open quote too, and dropping the closed quotes with it shifts the cells.
The silent loss was worse, so the fix stays. Dropping only the last quote was not tried: `first-row-with-note-refused`.

**Test.** `StrayQuotesTest.aFirstRowWithAStrayQuoteIsNoTitle`.
