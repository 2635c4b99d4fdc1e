# A hurried trim left a sound replica behind

**Found by** [a sweep of fresh seeds](two-seeds-that-do-not-heal.md).

**How it showed.** With the buffer over half full, a tile had two copies for some seconds, though nothing was at fault.

**Cause.** From half on, the leader trimmed as soon as two replicas had saved a tile, so that one slow machine could not stop all writes. But at half, waiting has yet to cost anything.

**Fix.** `ThirdCopies` waits for every replica that still has its copy and has room, until the buffer has grown by a quarter meanwhile, or grows beyond three quarters of its limit. A buffer that already refuses writes waits four times `down`.

| attempt | why it failed |
| --- | --- |
| wait for a fixed time, of one hurried checkpoint and twice `down` | the test's slower disk took longer, though no write was waiting |
| wait only for replicas that are up | that disk also holds up its node's ledger, so it counts as down for moments |

**Cost.** Beside a slow or dead node the buffer grows a little further before its first hurried trim. If it is already full, writes are refused for up to 12 seconds longer.

**Test.** `ThinCopiesTest.aHalfFullBufferIsTrimmedOnlyOnceAllThreeReplicasHaveTheRows` failed before, and is unchanged.
