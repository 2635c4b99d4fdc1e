# A quota or a lack of inodes was not seen as a full disk

**Found by** reading, during an independent test of disks. It was then shown on a real node, whose file system had no inode left.

**How it showed.** The node could write no checkpoint, but reported gigabytes free. So the status did not name its disk, and its tiles were not moved.

**Cause.** `FileDisk.freeBytes` asked only for bytes.

**Fix.** After any write is refused for want of room, `HiddenLimit` reports none until the folder takes 16 trial files of 2 MiB. It tries every five seconds, and not
while the disk itself shows under 64 MiB. Everything else then treats it as any full disk.

**Cost.** 32 MiB of unsynced writes after each spell of a full disk. Such a limit is only found when it is met, so there is no reserve before it but the ballast.

**Test.** `DiskErrorsTest` has the rule. `known-issues/no-inodes-left.py` has a real limit, and without the fix finds no warning in the status. A quota was not tried.
