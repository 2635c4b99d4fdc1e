# The interval 07:00-07:15 was read as a time with an offset

**Found by** an independent test of loading.

**How it showed.** Of a day's 96 quarters, joined from a date and an interval, 94 were stored at a wrong time, and none was bad.

**Cause.** `Times.scan` took any offset up to 23:59 straight after the minutes.

**Fix.** `TimeSlots` judges a minus that follows the minutes, for rows and queries. An offset that no place has is refused. After a `T` a
real one is an offset, as `java.time` writes it. After a space it must be the offset of `tz`, where both readings give the same instant.
With no `tz` it is refused if it came from two columns, or could be the end of an interval on that day. Limiting the range alone would have
left the hourly intervals of a morning.

**Cost.** `2027-01-05 03:00-05:00` needs seconds, `tz`, a `time_format` or [another row](doubtful-times-accepted.md) now. `TimesTest` expects a refusal of negative
offsets that no place has, straight after the minutes.

**Test.** `MisreadsTest.aCountingIntervalIsNoOffset`, and rows in `TimeReaderTest`.
