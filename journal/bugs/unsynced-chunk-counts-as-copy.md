# A chunk that was never synced counted as a copy

**Found by** an independent test with a file system that loses unsynced writes.

**How it showed.** A node was killed between writing a chunk and syncing it, and restarted. Another machine was lost, and the ledger dropped it,
since both others said that their buffers were whole. Then both lost power and one its disk. The acknowledged write was on no disk, and its dataset never answered again.

**Cause.** `IntakeLog.load` took every whole record that it could read for durable. It could read them from the page cache.

**Fix.** The files that a start finds can be read at once, but count as no copy until `Disk.persist` has written them again in place and synced them, and
their records have been checked once more. A plain sync would not do: after a failed one the kernel keeps the pages as clean. This runs beside the warm-up, for the
files that are still needed. Until it ends the node is not whole, so it is not ready, and the ledger drops nobody on its word.

| option | why not |
| --- | --- |
| a plain sync of each file | misses the failed sync |
| copy each file and rename it | needs room, which a full disk lacks |
| only the newest file | a full disk closes files without a sync, and older releases left such files anywhere |

The other files that a start reads:

| file | is made durable by |
| --- | --- |
| `ledger/log`, `identity` | being written afresh at each start |
| manifests and segments | their sync before the rename, and the folder's sync in `Folder.sweep`. A copy that was under way is begun again |
| `starts` | its sync before the rename, and now the folder's sync in `Node.remember` |
| `lock` | now a sync in `FolderLock.record` |

A node that had once been ready also showed as `up` whatever it lacked. After `down` (1.5 s) without its share of the buffer or the ledger it now shows as `catching_up`, with a warning.

**Cost.** Each start writes the untrimmed buffer once more: as much as the feed brought since the last checkpoints, and `buffer-bytes` at most.

**Tests.** `UnsyncedChunksTest` stages the order of faults, with a kill and with a failed sync. The simulated disk now keeps unsynced bytes readable after half of its failed syncs.
A first version passed without the fix, because its victim was the stream's writer, whose chunk was then never committed. The planted bug `trust-the-page-cache` takes the fix out.
