# A hole written on the other side of the antimeridian was ignored

**Found by** an independent test of the queries.

**How it showed.** A shell from 170 to 190 with a hole from -176 to -174 counted the readings in the hole.

**Cause.** Each turn's copy of the shell got only the holes whose own longitudes lay in that turn. The tests' plain geometry made the same
assumption.

**Fix.** Each ring wraps by itself, and every copy of the shell has all the holes.

**Cost.** None.

**Test.** `RegionTest.aHoleCountsInWhicheverTurnItIsWritten`.
