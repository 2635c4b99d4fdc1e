# Three faults of time_format

**Found by** an independent test of loading, and its reading of `TimePattern`.

**How it showed.** `HHMM` stored a row whose minute equalled its month at the full hour. `YYYY-'W'ww-e` counted American weeks, days off. A
date alone was a bad row on a day with no midnight.

**Cause.** The check for a month in the minutes' place wanted a colon. The locale that gives English names also gives the weeks. A date was
taken as 00:00.

**Fix.** The check takes other marks and none. A pattern with `'W'w` counts ISO weeks. A date alone is its day's start, as in a query.

**Cost.** Whoever meant American weeks by `'W'ww` gets other days now.

An independent comparison with 0.4.0 found two slips of that fix. `'UTC–5'` with an en dash was taken for UTC, five hours wrong, and any dash now counts as a minus there.
`HH'Z'MM/dd/yyyy` was refused, though that is its only month. Each has a row in `TimeReaderTest`, which failed before.

**Test.** Rows in `TimeReaderTest`.

**Follow-up.** An independent test found `HH MM` and `YYYY-'w'ww` misread in the same ways. `MM` after the hour is now a slip behind any text, if something else in the pattern gives the month, so `HH MM/dd/yyyy` still loads.
The `W` may be in either case.

Another found that `ss:n` read `:123` as nanoseconds, and that `tz` silently overrode a quoted `'UTC'` anywhere but at the pattern's end, or an optional `['Z']`. The first is now a slip behind any mark. A quoted name of UTC
counts anywhere in a pattern with no zone of its own, and an optional one puts just the times that have it in UTC.
