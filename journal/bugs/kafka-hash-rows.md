# Bad rows whose sensor starts with `#` passed as comments

**Found by** an independent test of the Kafka ingest.

**How it showed.** With sensors such as `#17` and a column missing from `--columns`, the ingest reported 0 readings and 0 bad
records, and committed the whole topic. The corrected run read nothing.

**Cause.** Above the first row, `CsvTop` took every `#` line for a comment unless its position was a pair of numbers. That
also dropped first rows with no position, in any CSV with `columns=` or a `#` header, and all of an input with neither.

**Fix.** A `#` line with a row's number of cells, one of them a number or a time, is a row, and so is reported if it is bad.
A note that a spreadsheet padded, such as `# Saved,2027-02-03,,,`, is still a comment, and so is any `#` line above a plain header.

**Cost.** With `columns=`, or below a `#` header, a comment of four or more cells with a bare number among them is now a bad row.

**Test.** `CsvMistakesTest.aBadFirstRowWhoseSensorStartsWithAHashIsNoComment`.

**Follow-up.** An independent test of this fix found that such a comment, `# logger v2 | Berlin | 2026-01-05 | km/h`, also chose the separator, and so made every row below it bad.
With `columns=`, a `#` line now only suggests a separator, and the first line with a position in its place settles it, unless that starts with `# `.
`#` lines above it with another separator are comments. `CsvMistakesTest.aCommentDoesNotChooseTheSeparator` shows it.

A record that was cut short, `#17,TIME,52.5`, still passed as a comment, with no dead letter. A `#` word with a time and a number behind it is now a row. An input with no row at all is bad if one of its comments has a number
or a time as a cell. `MisreadsTest.aShortRowThatStartsWithAHashIsNoComment` shows it.
