# A first row with a stray quote was taken for a title

**Found by** an independent test of the checks for stray quotes.

**How it showed.** With `columns=`, three rows of which the first began with a quote got 200, and two were stored. The same quote in the second row got 400.

**Cause.** The search for the first row saw such a line as one cell, and passed over it as a title. So did the check for rows above a header.

**Fix.** Both judge a line with an open quote without its quotes, if it then holds a reading. The rows' parser then refuses it like any other.

**Second attempt.** That fix refused valid input, since a cell of two lines in the first record looks like an open quote too. And an independent test of the imports found that it missed a backslash before a quote,
text after one, a whole row in quotes, and times such as `240305`. A line is now tried as it is first. Only one that would be passed over is tried without its quotes, and then a position in the right columns counts as well as a reading's look.
Sound quotes need both signs, or a quoted title with a bounding box would be refused. An independent test of that found `Area,"13.0,52.3,13.8,52.7",2024-03-05` refused all the same, so sound quotes are undone only around a whole line.
It also found that a first sensor of two lines, `"Main` and `St"`, was stored as `St"` in every release. The first row now starts at the line whose quote it closes.
Two valid forms are still refused: `title-like-a-row-refused`, and `first-note-hides-separator`, which 0.4.0 refused too.

Two more were found late, and no fix was tried. A first row that starts with `#` is still dropped if its quotes are wrong: `hash-row-with-bad-quotes-dropped`.
And the pairing of quotes takes a title's closing quote, alone on its line, for an empty line, and so refuses the title: `title-ending-in-a-line-end-refused`.

**Tests.** `StrayQuotesTest.aFirstRowWithAStrayQuoteIsNoTitle`, and those after it.
