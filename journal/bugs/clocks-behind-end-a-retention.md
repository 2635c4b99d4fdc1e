# One start with all clocks behind switched a retention off

**Found by** an independent test with jumping clocks.

**How it showed.** All nodes started in 1970, and the horizon fell to 0. With the clocks set right, it had 57 years to make up at twice the speed of time, so nothing expired any more.

**Cause.** A horizon falls at once, and rises slowly so that clocks which jump ahead drop next to nothing. It rose as slowly over times that hold nothing.

**Fix.** It returns at once to where it stood before it fell, up to the first tile that is not known to be empty. The dataset's `drops` already record that place.
A sensor on the same machine would fill that tile with readings of 1970, so a horizon also no longer falls for clocks that show a year before 2025.

Returning whatever the tiles hold was rejected: after a longer retention and a backfill, a jump of all clocks would drop the backfill.

**What is left.** If clocks were behind by less, and older readings came meanwhile, the horizon catches up slowly, and the status says how to end that.

**Cost.** The tiles' sizes are up to a second old. So if all clocks jump ahead in the second in which a backfill begins, its first rows may be dropped.

**Tests.** `RetentionTest.aStartWithAllClocksFarBehindLeavesNoLag` and `aJumpOfAllClocksDropsNothingThatALongerRetentionHasLetIn`.
