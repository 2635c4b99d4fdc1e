# Yesterday was today where the clocks skip a day's last hour

**Found by** reading, in an independent test of the map, and then shown in a unit test.

**How it showed.** With `tz=America/Nuuk`, from 23:00 on the day after the clocks went forward, `now-1d/d` was the start of that same day.

**Cause.** A day back from 23:30 was a time that the clocks had skipped. Such a time moves forward, here past midnight.

**Fix.** In `TimeSpan.shift`, a step back that would so end on the next day ends before the gap. Steps forward, and gaps within a day, are unchanged.

**Test.** `TimeSpanTest`, seen to fail without the fix.
