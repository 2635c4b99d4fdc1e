# A small sender got only 429 while others caught up

**Found by** an independent test of [the order of admission](../the-order-of-admission.md), which had caused it. No release had it.

**How it showed.** 300 gateways were 245 s behind. Single writes of 100 readings that were 110 s newer all failed after the two minutes for which the Java client tries. 0.6.0 stored them after 25 to 68 s.

**Cause.** A write ahead of the band was refused however small it was. It aged as the rear did, so it never came near enough to the present to pass.

**Fix.** Each 20 rows that are stored let one pass out of turn. The small writes then took 1 to 2 s, in one run.

**Cost.** A twentieth of a backlog may be out of step. A crowd of leaders uses that share up too, and turns still ignore tokens.

**Test.** `TurnsTest`, whose test of the band now counts the turns of ten writes, and `regressions/load/small-sender-waits-for-a-backlog.py`.
