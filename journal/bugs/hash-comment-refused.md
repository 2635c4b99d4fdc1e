# A comment with a time and a number refused its file

**Found by** an independent test of the fix for [rows that start with `#`](kafka-hash-rows.md).

**How it showed.** With `columns=`, a first line `#logger,4711,2024-03-05 08:00:00` gave 400, and so did a body that was only `# exported,TIME,2`. 0.4.0 took both.

**Cause.** Any time and number made a `#` line a row that was cut short, in whatever columns.

**Fix.** Such a line is a cut row only if it has no word or date where the columns want a number, and no blank after its `#`.

**Cost.** A first row that starts with `#`, is cut short and also has a word for a number passes as a comment. A comment of four cells with a number among them is still refused if no row follows.

**Tests.** `MisreadsTest.aCommentWhoseCellsDoNotSuitTheColumnsIsNoRow`.

**Where no fix is possible.** `#started,TIME,60` has the form of `#17,TIME,52.5`, a row that was cut short, and a sensor may be any word. So it is a bad row wherever a row may stand, though 0.4.0 passed over it.
Passing over both would drop the row with no dead letter. The script `comment-like-a-short-row-refused` shows it, and the changelog has the remedy.
