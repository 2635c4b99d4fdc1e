# `recover` dropped corrections by a ledger that had ended before them

**Found by** an independent test of the changes to erasing and recovery.

**How it showed.** After an erasure, its lifting and 100 corrections, one bit flipped in the drop's entry of a lone node's log. `recover` saved 1 of 101 readings, and counted none as left out.

**Cause.** With no drop in the ledger, every file was taken to be from before the drop, even one whose cut was past the ledger's end.

**Fix.** The ledger judges only files up to its own cut. The matches in later ones are saved and counted. The message names the erasures, and says how to load the matches if one was lifted. Followed on real nodes, that advice first gave 1 of 101, since a restore filters a file by its pending erasures. So `recover`, which has done that itself, saves them as dropped.

**Cost.** Such a file may hold erased readings. It holds the erasure too, so a dataset that a restore creates refuses them, but `--merge` into one without it does not. Files that have lost their manifest have no cut, and still lose the matches of what the ledger takes for unlifted.

**Test.** `RecoveredErasuresTest.filesFromAfterTheLedgersEndKeepTheirCorrections`.
