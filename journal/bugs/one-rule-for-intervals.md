# Intervals were stored as offsets, and offsets refused as intervals

**Found by** independent tests of the fix for [intervals with one end](intervals-with-one-end.md).

**How it showed.** One sensor's `07:45-08:00`, `07:00-08:00` and `00:00-08:00` were stored as times with an offset, and so was a lone `22:10-06:00`.
But 300 trips from `18:00-05:00` to `22:59-05:00` were refused, which 0.4.0 took.

**Cause.** Three starts counted as proof, but only the first sensor's. Beside that, a night off the quarter hours was an offset by itself, another `tz` or two columns
refused whatever the rows showed, and queries had a rule of their own.

**Fix.** Every such row is doubtful, and all are judged alike. An end is an offset once a row would be too long for a shift, or over 12 starts share it, unless a sure interval came first.
Within the day only one sensor's starts count, since any number of counters may start late in one interval. A query's bound is one instant, so it takes any real offset, as in 0.4.0.

| other rule | why not |
| --- | --- |
| always refuse without `tz` or `time_format` | every file in this spelling loaded in 0.4.0 |
| a start off the five minutes shows an offset | one late counter would turn all intervals into offsets again |
| a time near the node's clock has an offset | a retry could be judged differently, and a daily job may hit that hour every day |

**Where no fix is possible.** `2024-07-05 18:07-05:00` alone is byte for byte a time in Chicago and a night shift, so one of `lone-western-offset-refused` and `night-interval-read-as-offset` must fail.
The refusal was chosen, since it names its remedy. Likewise `western-offset-refused` has the text of 300 nights that end at 05:00, so for some number of starts `many-intervals-read-as-offset` must fail.

**Cost.** Requests with up to 12 times of the night are refused, where three, or one off the quarter hours, used to do. A live feed in this spelling was already refused from midnight to the offset's hour.
Up to 10,000 rows wait for the proof, which is about 2 MB for each parsing thread.

**Tests.** In `MisreadsTest`: `totalsAndLateCountersThatEndTogetherAreNoOffset`, `anOffsetShowsThoughEverySensorHasOneTimeOrThereAreHundreds` and `anIntervalOverMidnightIsNoOffset`; and both scripts.
`timesThatShareAnOffsetAreNoIntervals` took one or three times of the night for offsets, which are the texts of these bugs. It now has 13.

An independent test showed that a whole day of 1,500 stations, in order of time, is refused too, since its proof comes after 13,500 rows. The known issue and the upgrade step now say so.
Any longer wait has the same end at more stations, and costs every parsing thread memory.
