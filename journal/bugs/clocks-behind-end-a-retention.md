# One start with all clocks at 1970 switched a retention off

**Found by** an independent test with jumping clocks.

**How it showed.** All nodes started in 1970, and the horizon fell to 0. With the clocks set right, it had 57 years to make up at twice the speed of time, so nothing expired any more.

**Cause.** A horizon falls at once, and rises slowly so that clocks which jump ahead drop next to nothing. It took clocks that had lost the time for clocks that had been set right.

**Fix.** It does not fall for clocks that show a year before 2025, which is before the program was written.

Letting it return at once over tiles that are empty was tried, and also mends a smaller error of the clocks. But the tiles' sizes are up to a second old, and it breaks the promise of twice the speed of time,
as the simulation's check showed. It also fails where a sensor on the same machine writes readings of 1970.

**What no fix can reach.** Clocks that all go back to a plausible time look like clocks that have been set right. Afterwards the horizon lags by that much, and the status says how to end that.

**Cost.** While the clocks are unset, readings with their times count as expired.

**Test.** `RetentionTest.aStartWithAllClocksUnsetLeavesNoLag`.
