# A returning node's useless copy took the room that its repair needed

**Found by** an independent test of disks.

**How it showed.** A node returned with an outdated tile of 10 MiB and 7 MiB free. It never became ready, and nothing named its disk.

**Cause.** A copy was always gathered beside the old files. The first attempt did not know the copy's size, and ran the disk down through the ledger's reserve. Later ones
went by the size of that first offer for ever, even if a retention had shrunk the tile. Copies under way did not count against each other. A damaged tile fared the same.

**Fix.** `CopyRoom` judges each offer before a byte is written: it fits beside the old files, in their place, or not at all. Only in the second case are they deleted first.
In the third the status names the disk, and the node asks again once it has the room, or after `checkpoint`.

**Cost.** Where there is no room for both, the old files are gone before the new ones are verified. Should the other copies be lost just then, `recover` has one outdated or damaged copy less to save rows from.

**Tests.** `LittleRoomTest`: an outdated copy, a damaged one, room for both, and room for none.
