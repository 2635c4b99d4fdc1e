# A restarted pair forgot which clock was wrong

**Found by** an independent test of the operator's tools.

**How it showed.** With one machine of three gone and one clock an hour ahead, both nodes restarted. That one then counted none of the readings of `now-10m`. The status also told the operator to change the clock that was right.

**Cause.** What the members had agreed on was only in memory. The status took the later of two clocks for the cluster's.

**Fix.** A node whose clock is wrong keeps the difference in the file `clock`. After a start with no majority, it takes another member's time if its own, so corrected, agrees. It also does so if its own shows a year before 2025.
The status of a pair names both clocks, and blames neither.

**What no fix can reach.** A clock that goes wrong to a plausible time while both are down. Each then goes by its own, and the status warns. Refusing was rejected, since every write and query reads the time.
Say that they start with clocks an hour apart, both later than anything on their disks. Either the outage was short and one clock is ahead, or it was an hour longer and the other is behind. Nothing that they hold or hear differs, so any rule is wrong in one case.
The guarantees' row for this is no step back: in 0.4.0 any node with a wrong clock went by it. `WrongClockTest.evenIfItWentWrongWhileBothWereDown` is expected to fail.

**Cost.** One small file, on a node whose clock has been wrong.

**Tests.** `WrongClockTest.alsoAfterBothHaveRestarted` and `theStatusOfAPairDoesNotBlameTheRightClock`.

**Since 0.5.0** such a pair [refuses `now`](../clocks-without-a-majority.md).
