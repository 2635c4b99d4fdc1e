# The simulation's audit wanted copies of a chunk whose loss was accepted

**Found by** [a change of timing](verified-copy-begins-again.md) that was not kept, and then by running `LastCopyTest.aLossAmidAGrowthIsNamedWhole` on more seeds.

**How it showed.** One case of 40, on seeds 1 to 10, broke `P1_CHUNKS_KEPT_TWICE` just after the loss was accepted. The operator had seen the whole loss, in all 30 datasets. The server is not at fault.

**Cause.** The audit counts a wiped disk as a copy until the status is clean. That can come before the trim which takes the accepted chunks out of the buffer.

**Fix.** The audit passes over a chunk if an acceptance names it, and every tile that it touches does without it. Any other chunk needs its copies as before.

**Cost.** None.

**Test.** `LastCopyTest.itsWritesNeedNoCopyOnceItIsAccepted`, which failed before. All 240 cases of seeds 1 to 60 now pass, also with a check that each dataset's part of the loss covers its readings.
