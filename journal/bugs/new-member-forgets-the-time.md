# A new member forgot the cluster's time

**Found by** an independent test of a drain. 0.5.0 did not have it.

**How it showed.** For one round trip the new member gave 503 for `now`. With its clock a day behind, it skipped good rows.

**Cause.** It judged the members' clocks before it had heard any, and took its own for all that there were.

**Fix.** A node keeps its agreed time until it has heard a majority, unless a round has shown it to be behind.

**Test.** `WrongClockTest.aNodeKeepsTheTimeAsItBecomesAMember` fails without the fix.
