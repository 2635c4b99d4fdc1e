# A bad sector stopped the node

**Found by** comparing the guarantees with the code. It was then shown on a real node, with EIO injected into the reads of one segment.

**Cause.** Under a mapping such an error counted as damage. But the scrubber, the buffer and the ledger use plain reads, whose errors nobody caught.

**Fix.** `FileDisk.read` reports EIO as damage, so the file is fetched or written again. A file of the buffer that a start cannot read stays until the node is whole without it,
since it may have the only copy of some chunks. `recover` still reads round such a page.

**What is left.** A node still stops on an error while it writes, opens or syncs; on a folder that is ahead of its ledger; and when the only copy of something is gone.
In each, going on could lose readings or show too few. The guarantees list them.

**Tests.** `DiskErrorsTest.aReadErrorIsDamage` and `FailingDiskTest`. The keeping of the buffer's file has none.
