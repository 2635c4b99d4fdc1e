# One late interval made all the others times with an offset

**Found by** an independent test of the fix for [doubtful times](doubtful-times-accepted.md).

**How it showed.** Beside one `07:10-08:00`, 99 rows of `07:00-08:00` were stored at 15:00 UTC.

**Cause.** Any two starts with one end counted as proof of an offset.

**Fix.** Proof is now a start after that end and before 16:00, which no interval has, or three starts of the first sensor that has this end.

**Cost.** Times that do have an offset but show neither are refused, such as only `22:00-06:00` and `23:00-06:00`; the message names the remedy. A night that starts off the quarter hours, `22:10-06:00`, was by itself still read as an offset, until [the rule was redone](one-rule-for-intervals.md).

**Tests.** `MisreadsTest.intervalsMayShareTheirEnd`. `timesThatShareAnOffsetAreNoIntervals` took those two night shifts for offsets, and now has a third time with them.
