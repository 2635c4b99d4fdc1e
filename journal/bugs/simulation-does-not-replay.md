# `gridfold sim` did not replay a seed

**Found by** an independent check of a changed test: one seed had a p99 of 241 ms in the test, and 208 from the command. Further runs gave 142 and 165. No release has it.

**Cause.** Every command draws secret factors for its hashes, and the tests keep fixed ones. That made no difference until [fingerprints](../fingerprints.md) came, whose false alarms cost simulated time.

I first suspected soft references, since the runs also had different heaps. Two traces first differed in the time that applying had taken.

**Fix.** `sim` keeps the fixed factors.

**Test.** `regressions/simulation-does-not-replay.py`, which failed without the fix.
