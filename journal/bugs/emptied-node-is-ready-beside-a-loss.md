# An emptied node was ready while a write's only disk was down

**Found by** reading, and then staged in the simulation.

**How it showed.** Two of five machines had a write, and both stopped. One came back empty and was ready, so a script would go on to empty the other.
Also, after two starts on the empty disk its real folder no longer had the registered stamp. If its notes lagged, the buffer with that write was set aside.

**Cause.** A chunk that no running node has counts as held, so that other datasets keep their ready nodes. And the second start on an empty disk finds that one whole.

**Fix.** The ledger already shows that a start missed a part of its folder: it keeps the earlier stamp. Such a node stays unready while it is a holder of lost readings that an absent node may have. It serves meanwhile.
Further starts keep that stamp for as long as the loss stands, which also lets the real folder back in. A node that merely never got the write is ready as before.

**Cost.** If the other disk is gone too, the emptied node is unready until the loss is accepted, or that node runs again.

**Tests.** `LastCopyTest`'s `anEmptiedNodeIsUnreadyWhileTheOnlyDiskWithItsWriteIsDown` and `itsFolderBringsTheWriteBackAfterSeveralStartsWithoutIt` failed before.
