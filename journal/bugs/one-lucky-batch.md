# One lucky batch brought a slow prefix back

**Found by** `SlowMachineTest`, when new messages shifted its timing. Without them it failed for 3 of 48 seeds, and with them for 8.

**How it showed.** Beside a machine with a slow disk, over 1% of the writes took 130 ms, in bursts.

**Cause.** A slow prefix gets one batch now and then. If that came as a stall was ending, it committed in time, and the prefix got its full share until the next stall.

**Fix.** `PrefixChooser` wants three prompt batches in a row, and offers the next as soon as the last has committed. None of 48 seeds then failed.

**Cost.** A prefix that has recovered gets its share two commits later.

**Test.** `SlowMachineTest.aSlowNetworkOrDiskIsLeftBehind`.
