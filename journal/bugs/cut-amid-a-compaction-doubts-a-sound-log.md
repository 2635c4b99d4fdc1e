# A power cut just after the log was rewritten left it in doubt

**Found by** an independent test of the rules for starts. The fix for a damaged last record had caused it, and no release had it.

**How it showed.** With `trust-disks`, all three nodes were killed between the replacing of `ledger/log` and that of `ledger/reach`. Two came back, and served nothing.

**Cause.** The new log had the same last index and fewer bytes than `reach` said, like one that has lost a vote.

**Fix.** `reach` holds the checksum of the log's first frame, and its length counts only for that file. Writing `reach` before the log as well would have cost a sync, and hidden a loss that the start had yet to record.

**Cost.** None. The record has the same size.

**Test.** `LoneLogTest.aCrashBetweenReplacingTheLogAndItsReachIsNoLoss`, and the script of this name.
