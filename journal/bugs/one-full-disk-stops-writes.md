# One full disk made the other two fill with buffer

**Found by** an independent test of disks, on three small file systems.

**How it showed.** With one disk full, the other two held 110 MiB of buffer and 13 MiB of tiles, and had reached their reserve. Every write then got 429, for good.

**Cause.** `Trimmer` waited for every holder until the buffer had half of `buffer-bytes`, which is 2 GiB, whatever room the disks had. Once writes were refused, the buffer could never get there.

**Fix.** It also stops waiting once a node's share of the buffer is larger than the room that the node has left above its reserve, and while disks make it refuse writes.
It does not ask why a holder is late, so a hung sync or a lack of inodes is covered too. A tile must still be in files on two machines.

A full node's own room does not count. On three machines it stays in the streams, so the trimmer would never again wait for a new layer or a copy.

**Cost.** On disks with little room, a late replica is passed sooner, and must then copy its tiles again.

**Test.** `FullDiskTest.theBufferDoesNotFillTheOtherDisks`, with a full disk and with a hung one.
