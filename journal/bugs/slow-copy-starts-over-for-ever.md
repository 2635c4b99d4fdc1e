# A slow copy of a written tile began again without end

**Found by** an independent test of the core, with a low `copy-bytes-per-second`.

**How it showed.** After a machine was lost, or a disk emptied, a tile stayed on two copies for as long as its feed went on. The new node fetched all of it again and again.

**Cause.** Once the buffer is half full, by bytes or by cuts, it is trimmed past a node that is still copying. That copy is installed, and found too old to follow from.
The next fetched every segment again, from another peer, so it took as long and ended in the same way.

**Fix.** The next copy is asked of the same peer. Segments that both manifests have, by size, checksum and outline, are copied on the node's own disk and checked, and only the rest are fetched.
So the tries get shorter, if the tile grows far more slowly than the pace. After damage, nothing is reused. Holding the trim was not tried: it would let one slow node stop all writes.

**A regression.** An independent test slowed the link from one peer below the tile's growth, and the copy stayed with that peer for ever. A peer is now left, before a byte is fetched, once the new segments are as large as its whole first copy was.
Another test then saw two slow peers take turns, since each install forgot which had been asked. It now forgets only its own source.

**Cost.** Such a try writes the kept segments once more, unpaced.

**What is left.** A disk with no room for the tile twice deletes its old files first, and so has nothing to keep. Renaming them instead would give up the old checkpoint before the new one is verified, and was not built.
Merges at the source about double what is new, so a tile that grew at half the pace was not repaired in 700 s with a buffer of 1 MB. At 35%, or with 16 MB, it was.

**Tests.** `SlowCopyTest`, two of whose tests are expected to fail, and `known-issues/slow-copy-starts-over-for-ever.py` on real nodes.

**Since 0.5.0** these fixes are replaced by [closing the tile](../closing-a-tile-to-copy-it.md).
