# Two damaged file ends passed for a torn write

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** A lone node counted 240 of 250 after a reboot.

**Cause.** Damage to `ledger/reach` was ignored, though only that file tells a torn log from a damaged one.

**Fix.** The two are synced in turn, so the node stops if neither is whole, and `recover` calls the ledger damaged. `ledger/trusted` goes on.

**What went wrong.** Seed 30 of `StormTest` then stopped a member that had become the only voter while it ran, and so kept no `reach`. Now it does.

**Cost.** A torn log of a release that kept no `reach` needs that file.

**What is left.** Files that are cut exactly at a frame's end are an old disk.

**Test.** `LoneLogTest.aBadLastRecordStopsItIfItsReachIsDamagedToo`, which fails without the fix. The script holds.
