# A quoted UTC was obeyed in some rows only, and broke patterns of alternatives

**Found by** an independent test of the fix in [time-patterns-misread](time-patterns-misread.md).

**How it showed.** Beside `tz=Europe/Berlin`, times with a `Z` were stored two hours early under `['Z'][' UTC']`, `['Z'][XXX]` and `'.000Z'`.
`'UTC'-5` was taken as UTC. `[...ss'Z'][...ss.SSS'Z']` refused the rows of its second part, which 0.4.0 loaded.

**Cause.** Only the first quoted name counted, if it was the whole quoted text and the pattern had no zone letter. An optional one was rewritten
as `z`, which changed what its section matched. And a zone's name was cut out even where the section with the `z` had not matched.

**Fix.** The pattern is no longer rewritten. A second formatter sets a mark after each text that names UTC, and `java.time` drops the marks of
sections that do not match. The same mark shows whether a `z` was reached. A name before a written offset does not count.

**Cost.** A time with no offset is parsed twice under a pattern with an optional UTC; not measured. `'.000Z'` and `'+00:00'` are now refused
beside another `tz`, as `'Z'` is.

**Left.** A written offset other than zero, such as `'+01:00'`, was [mended later](written-offset-yields-to-tz.md).

**Test.** Rows in `TimeReaderTest`.
