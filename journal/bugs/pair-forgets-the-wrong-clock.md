# A restarted pair forgot which clock was wrong

**Found by** an independent test of the operator's tools.

**How it showed.** With one machine of three gone and one clock an hour ahead, both nodes restarted. That one then counted none of the readings of `now-10m`. The status also told the operator to change the clock that was right.

**Cause.** What the members had agreed on was only in memory. The status took the later of two clocks for the cluster's.

**Fix.** A node whose clock is wrong keeps the difference in the file `clock`. After a start with no majority, it takes another member's time if its own, so corrected, agrees. It also does so if its own shows a year before 2025.
The status of a pair names both clocks, and blames neither.

**What no fix can reach.** A clock that goes wrong to a plausible time while both are down. Each then goes by its own, and the status warns. Refusing was rejected, since every write and query reads the time.

**Cost.** One small file, on a node whose clock has been wrong.

**Tests.** `WrongClockTest.alsoAfterBothHaveRestarted` and `theStatusOfAPairDoesNotBlameTheRightClock`.
