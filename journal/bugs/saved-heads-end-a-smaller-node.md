# A node that was given less memory ran out of heap at every start

**Found by** an independent test of the store.

**How it showed.** A node of 8g with 286 MiB of heads exited at every start with 512m. A small node that copied those tiles did so in one run of four.

**Cause.** Opening a tile put all of its head in tails, and held all its ids besides. A head's size follows the node that saved it.

**Fix.** The heads that a node opens have half of the tails' share among them, each until its next checkpoint (`SavedHeads`). One that does not fit is rewritten as segments, under a manifest at the same cut.
It is read in passes, each with some of the ids. The formats are unchanged.

**Checked.** Both scripts held, once each.

**Cost.** A start with large heads takes longer, even at the same memory, and needs room on the disk for their segments. With none, the tile's files stay as they are and it is tried again every second.

**Tests.** `SavedHeadsTest`. The simulation's auditor opens tiles on a disk that it cannot write, so it now has room for any head.
