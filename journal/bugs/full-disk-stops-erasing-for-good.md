# Five seconds of a full disk left an erasure pending until a restart

**Found by** an independent test of erasing.

**How it showed.** A disk was full while an idle tile was rewritten. A minute after it had room, the erasure was still pending.

**Cause.** A full disk set `DiskWork.stalled`, which only a checkpoint cleared, and an idle tile makes none. The sorting still began a regrouping, but that was stepped only while not stalled.

The same flag kept such a tile from merging, trimming and regrouping old hours. And `Sorting` took a segment whose division had failed for divided, so it would have rewritten one that is too large for the node.

**Fix.** Work that has begun is always stepped. The node has its stalled stores try again after a minute. A failure makes the sorting divide anew.

Watching the free room was weighed. It misses a quota, and nothing wakes an idle store to look.

**Cost.** While a disk stays full, each stalled store fails once a minute. A live one did so after every checkpoint.

**Test.** The two about idle tiles in `ErasingTest`.
