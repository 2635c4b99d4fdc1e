# `SyncsIT` failed now and then, on a sound order of calls

**Found by** CI: "a sync of `ledger` is missing". It repeated in 3 of 36 runs.

**Cause.** The test took each folder to have one writer, and so forbade any write in a folder between a rename there and the folder's sync.
The [copies of the history](two-histories-still-spliced.md) ended that. In all three traces an I/O thread renamed `ledger/history.new` and synced the folder at once,
while the consensus loop appended an entry to `ledger/log`. Neither file rests on the other's step: in other runs the append comes before the rename, or after the sync.
No sync was missing, so the test was wrong. `identity` and `history` can cross in the same way.

The copies had also blunted the test of acknowledgements, which could take `intake/history.new` for the first write's chunk.

**Fix.** The rule stands among a folder's other files, and among copies of the history, but not between the two. In its place, the thread that renamed may write or delete nothing, anywhere,
before the folder is synced. The test of acknowledgements passes over the copies.

An independent reading judged the old test wrong and the new one as strict. It also found an older race: the test's first process could be killed before it had made `ballast`, whose name is never synced by design. The test now waits for that.

**Test.** `SyncsIT` itself. It passes on the 37 saved traces, the three that failed included, and fails if `AtomicFile` leaves out the folder's sync, for all files or for the history alone.
