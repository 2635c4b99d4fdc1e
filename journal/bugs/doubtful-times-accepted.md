# Times rounded to eight digits, and intervals over midnight, were stored

**Found by** independent tests of the fixes for [rounded times](rounded-time-accepted.md) and [intervals](time-slot-read-as-offset.md).

**How it showed.** Readings of 08:01:00 and 08:01:30, printed with `%.7e`, were both stored at 08:01:40. The night shift `2024-03-05 22:00-06:00` was stored at 04:00 UTC the next day.

**Cause.** Each time was judged alone, and both texts are also exact spellings: R's or Go's for 08:01:40, and Chicago's for 22:00.

**Fix.** `TimeDoubts` judges them by the input's other times.

- Eight digits count steps of 100 seconds. Exact times all fall on such steps if the feed keeps to five minutes, or if the input is one instant's readings. So they are bad if no time has more digits,
  and two that are on no whole minute differ, or belong to one sensor.
- A night is doubtful like an interval within a day, if it starts on a quarter hour, and either at 16:00 or later or lasts 24 hours. Either is an offset once another row has the same offset after another time of day.
  So a file with `03:00-05:00` among other hours loads again, as it did in 0.4.0.

**Where no fix is possible.** A request whose only time is `1.7096257e+12` is byte for byte the same, whether a writer of the shortest spelling meant 08:01:40 or `%.7e` rounded 08:01:00. Refusing it would refuse one
in 150 exact requests of a feed on whole seconds. With nine digits, as in `1.70962566e+12`, even a whole file of a feed on ten seconds is the same as a rounded one. Such a time is off by 50 or 5 seconds at most.

**Cost.** An exact feed with a period of 100 seconds, in that spelling and aligned to 1970, is refused. So is a request whose only time of day is such as `22:00-06:00` and does mean an offset; a query's `from` is not.
Rows with eight digits, or with a minus after their minutes, take the general path.

**Tests.** In `MisreadsTest`: `timesThatShowRoundingToEightDigitsAreRefused`, `exactTimesOfEightDigitsLoad`, `anIntervalOverMidnightIsNoOffset` and `timesThatShareAnOffsetAreNoIntervals`.
