# A node exited when a full disk refused to delete a file

**Found by** an independent test of disk faults.

**How it showed.** With `unlink` failing for want of room, as it can on btrfs or ZFS, a node stopped at its first trim of the buffer.

**Cause.** Nobody who deleted a file expected `DiskFullException`. In a tile's folder it could also come after a new manifest stood, where it means that the old one does, or at a start, where it made sound files look unusable.

**Fix.** What only takes room goes by `Disk.deleteIfRoom`. The buffer and retired tiles try again each second, and a tile's folder at its next scrub or commit.

**Test.** `NoRoomToDeleteTest`.
