# A bad sector stopped the node

**Found by** comparing the guarantees with the code. It was then shown on a real node, with EIO injected into the reads of one segment.

**Cause.** Under a mapping such an error counted as damage. But the scrubber, the buffer and the ledger use plain reads, whose errors nobody caught.

**Fix.** `FileDisk.read` reports EIO as damage, so the file is fetched or written again. A file of the buffer that a start cannot read stays until the node is whole without it,
since it may have the only copy of some chunks. `recover` still reads round such a page.

An independent test of the operator's tools then found two files that were left out. A bad sector in `ledger/log` stopped a member at every start, and the others waited for it
after a power loss. Such a log now counts as lost once two starts in a row cannot read it, and a sole voter stops without a lasting verdict. One in `lock` stopped the node and `recover`,
and now counts as a damaged record of the owner.

The first mend read the log as `recover` does, with filler for the page. An independent test showed that this **lost readings**: on a lone node, filler in the last page passed for a torn tail
if `ledger/reach` could not be read either, and the shorter log was then written back. One passing error on all three members shortened all their logs too. It was undone.
An error that lasts through two starts, on two members, on disks that take writes meanwhile, still counts as two lost disks. A wait within one start has [since replaced the exit](start-exits-over-unreadable-log.md).

An independent test of the core then found that the rule of two starts also stopped a running node outside the ledger, when its scrubber wrote such a log again.
That node knows that it is no member, so its log now counts as lost at once.
The mark of the first start also outlived the repair, so a passing error months later counted as the second, and cost a sound log. It now goes once the new log is durable.
A first try did not sync its folder, and the script still showed the bug, since a power loss brought the mark back.

**What is left.** A node still stops on an error while it writes, opens or syncs; on a folder that is ahead of its ledger; and when the only copy of something is gone.
In each, going on could lose readings or show too few. The guarantees list them.

**Tests.** `DiskErrorsTest`, `FailingDiskTest`, `OutsidersLogTest`, and four in `LoneLogTest`. The keeping of the buffer's file has none.
