# A bound with microseconds missed the readings of its own millisecond

**Found by** an independent test of queries.

**How it showed.** `to=2026-01-05T23:59:59.999999Z`, Python's end of a day, left out a reading at `23:59:59.999`.

**Cause.** A bound is rounded down to its millisecond, as a reading's time is.

**Fix, in part.** A time that ends in `.999999` or more nines stands for the next second, as `from` and as `to`. So ranges that meet still count each reading once.

**Still open** for other fine bounds (`fine-bound-misses-a-reading`). Readings sent at `.123000` and `.123500` are stored alike, and a bound of `.123500` should part them, so no rounding is right for both.
Rounding up would make `from=t` miss the reading that was sent with `t`, as when a program asks from its table's first time. That works in 0.5.0. Rounding outwards would count a reading in both of two ranges that meet.

**Cost.** `from=t` misses a reading that was sent with `t` if that ends in six nines.

**Tests.** `CalendarTest.theEndOfADayLiesAfterItsLastMillisecond`, and `end-of-day-misses-a-reading`. `aRangeFromTheFineTimeThatAReadingWasSentWithHoldsIt` guards against rounding up.
