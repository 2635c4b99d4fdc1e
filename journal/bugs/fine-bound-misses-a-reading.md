# A bound with microseconds missed the readings of its own millisecond

**Found by** an independent test of queries.

**How it showed.** `to=2026-01-05T23:59:59.999999Z`, Python's end of a day, left out a reading at `23:59:59.999`.

**Cause.** A bound is rounded down to its millisecond, as a reading's time is.

**A first fix** let a time that ends in six nines stand for the next second. Other fine bounds stayed wrong.

**Fix.** Both bounds are rounded up. `from <= time < to` is then exactly true of the stored times, as a scan of an export finds, and ranges that meet count each reading once.

**What no rule can do.** Readings sent at `.123000` and `.123500` are stored alike, so a bound of `.123500` cannot part them. `from=t` now misses a reading that was sent with the fine time `t`, since that was stored earlier.
Rounding outwards would count a reading in both of two ranges that meet, and a 400 would refuse every `datetime.now().isoformat()`.

**Tests.** `CalendarTest.aFineBoundPartsTheStoredTimesExactly`, `end-of-day-misses-a-reading` and `fine-bound-misses-a-reading`.
