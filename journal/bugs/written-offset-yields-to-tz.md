# A quoted offset in a time format yielded to `tz`

**Found by** an independent test of the fix for [a quoted UTC](quoted-utc-half-obeyed.md).

**How it showed.** With `time_format=d.M.yy H:mm'+01:00'` and `tz=Europe/Oslo`, a summer's `9:15+01:00` was stored an hour early.

**Cause.** Only text that names UTC was understood. Any other offset was plain text.

**Fix.** Such text checks the zone: a row that matches it is bad if `tz` gives another offset at that time. It never stands in for `tz`, since a `-01` may also be a day, and a wrong guess
must at worst refuse a row. So whatever loaded rightly before loads the same.

**Cost.** A pattern whose text only looks like an offset, such as `HH:mm'-08:00'` for an interval's fixed end, is refused.

**Test.** Rows in `TimeReaderTest`.
