# Line protocol that began with a comment and lost its line ends got 204

**Found by** an independent test of loading.

**How it showed.** `curl -d @file` of an InfluxDB export stored nothing, with a 204.

**Cause.** The whole input was one line that began with `#`.

**Fix.** An input's only line, with no line end, is refused if it is a comment that holds fields.

**Cost.** None.

**Test.** `MisreadsTest.linesThatWereGluedToACommentAreRefused`.

**Follow-up.** An independent test found that `echo $(cat file)` adds a line end, and so passed. The only filled line is now refused with one too, unless it is exactly one reading behind a `#`.
`MisreadsTest.gluedLinesAreRefusedThoughTheyEndInALineEnd` shows it.
