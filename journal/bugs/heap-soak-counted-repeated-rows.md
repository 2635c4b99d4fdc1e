# `HeapSoakIT` failed by chance on a quick machine

**Found by** CI, once. The final count of 2,140,000 was not between the rows confirmed and those sent. The message gave neither.

**Cause.** The test was wrong. Its feed takes eight fleets in turn, 100 ms apart, and dates each write by the clock's second. If eight writes take under 25 ms each, a fleet can come twice in one second.
Its rows are then the same, and rightly count once, but the test counted them twice.

**Was it a loss?** That run's folders are gone, so the cause is inferred. Seven runs on another machine had no such repeat, though one round took 952 ms. In each the count was exactly the confirmed rows, and at most 1,990,000, so CI's machine was quicker.
With three fleets, 120 of 253 writes were repeats, and the count was exactly the distinct confirmed rows.

**Fix.** The test counts distinct writes, which also lowers its upper bound. Its load is unchanged, and its message gives both bounds.
