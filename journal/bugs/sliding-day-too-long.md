# Windows of local days ended too late near a change of the clocks

**Found by** an independent test of the queries.

**How it showed.** With `window=1d&step=15m`, the day from 03:00 before the clocks went forward ended at 03:45. In autumn the windows from
the repeated hour were stretched too.

**Cause.** `Windows.combine` needed ascending ends, so each end was raised to the one before.

**Fix.** Each window keeps its own end. `combine` takes those whose ends ascend in one pass, and the others in a further one. Ending the
skipped hour's windows at the change would have mended only spring. Also, a window of hours on a day that the zone skipped is now empty, and
no longer repeats the next day's; and `pieces` checks `tz` beside a `window`.

**Cost.** A second pass over the spans in such a series. Its ends no longer always ascend.

**Test.** `CalendarTest.aLocalDayIsTheSameWhereverItsSeriesBegan`, which replaces a test that demanded ascending ends,
`aDayThatWasSkippedHasAnEmptyWindow` and `aHeatMapsZoneIsCheckedBesideAWindowToo`.
