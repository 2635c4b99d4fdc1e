# Erasures in a row stalled the writes of all datasets

**Found by** an independent test of erasing.

**How it showed.** While a restore gave its dataset 3,000 erasures, 4 of 282 writes to another were refused, and 10 took 1 to 3.3 s.

**Cause.** Each erasure replaces all open streams, so that no batch which older rules have filtered can count. They came every 16 ms, and a batch had to be cut between two. Liftings and declarations do the same.

**Fix.** The leader runs such commands for 200 ms, and then none for 400 ms. Their senders repeat them anyway. A single one never waits.

| option | |
| --- | --- |
| One command for all of a restore's erasures | a new request and message, and it leaves a loop of `PUT`s as it was |
| A gap after each | 3,000 would take six minutes with 100 ms, which a loaded write can outlast |
| Bursts, with a pause as long | none of 1,300 writes was refused, and the slowest took 0.83 s on busy cores. The restore took 101 s, where it took 48 |
| **Bursts, with a pause twice as long** | none of 2,413 was refused, and the slowest took 0.41 s. The restore took 155 s |

**Cost.** Many erasures in a row take about three times as long.

**Test.** `ErasuresTest.erasuresInARowLeaveTimeForWrites`.
