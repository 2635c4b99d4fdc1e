# Two seeds that did not heal

**Found by** [the last sweep of fresh seeds](../the-last-checks-of-0.4.1.md). Both fail in the same way at 63eb7a20. Neither lost a reading or gave a wrong answer.

Seed -8087080 was [a repair that was called off again and again](late-repair-is-cancelled-for-ever.md), and is fixed.

In seed 8081002, cut 30 of one tile was synced on only two machines at cut 31. The clone in that seed played no part. The buffer held 8,598 of its 16,384 bytes, and past half the leader trims once two replicas have saved a tile.
The status said so at once, and the third copy was whole 1.4 s later. The check waits for the trim, but not for a clean status after it.

**Not fixed** until [0.5.1](hurried-trim-leaves-two-copies.md). Waiting for every replica would let one slow machine stop all writes. A check that waits again passes, but is less strict, so it is unchanged.

**Test.** `ThinCopiesTest.aHalfFullBufferIsTrimmedOnlyOnceAllThreeReplicasHaveTheRows`. It stages the case with one slower disk. The seed itself passes since the timing of elections changed, which proves no fix.
