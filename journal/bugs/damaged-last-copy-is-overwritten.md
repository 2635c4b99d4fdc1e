# A write's last copy was overwritten before its loss was named

**Found by** an independent test of the fixes to repair and loss.

**How it showed.** Two machines had a write. One was lost, and the other had a flipped bit in its buffer and in an older segment. It started together with the third, and copied that one's older tile over its own. 0.5.0 has this too.

**Cause.** `Acquirer` spared damaged files only while the ledger said that the tile lacks readings, which the leader learns a moment later. It assumed that the buffer had everything since the copy's cut.
The simulation then showed the same mistake twice more. A tile that had never been trimmed began again empty, even on a lone node, which deleted its files and then stopped. And on a tight disk, old files made room for a copy whose source proved damaged.

**Fix.** `BufferProof` reads from the buffer every chunk that the damaged files may hold and their replacement does not. Only then do they go. That replaces the ledger's rule.
Old files make room for a copy only once its source has read that copy through.

| option | why not |
| --- | --- |
| refuse a copy that is older than the damaged checkpoint | the manifest may be what is damaged, a source with a full disk saves no newer one, and a lone node has no source |
| set the damaged files aside | it needs room for both, and a rule for deleting them |

**Cost.** A repair of damage reads a few seconds of the buffer twice, or all of a tile that was never trimmed. A copy on a tight disk waits for its source to read the tile through. No message or format changed.

**Tests.** `LastCopyTest`'s `theyAlsoStayBeforeTheLossIsNamed`, `aLoneNodeStopsWithoutDeletingThem` and `outdatedFilesMakeNoRoomForACopyThatIsDamaged` all failed before.
