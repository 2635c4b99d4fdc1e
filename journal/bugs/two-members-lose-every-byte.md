# Two members that lost every byte of disk stopped the ledger

**Found by** the simulation, after [the fix for two full disks](two-full-disks-stop-writes.md).

**How it showed.** Another program kept two of three members' disks full, and took the ballast's room as soon as that was deleted. No leader was elected, and writes got 503 though three machines had room.

**Cause.** Moving a vote takes entries on one of those disks, and room that is given back to the file system is anybody's.

**Fix.** A member keeps `ledger/log-room`. Once its disk is full it writes the whole log over that file, renames it, and goes on within it. The rest reads as a torn frame, so the log's format is unchanged.
That alone failed, in three ways:

| then | so |
| --- | --- |
| the next snapshot needed a new file | a snapshot that finds no room is left out, and the log keeps its entries |
| a full member could not store the newcomer's start, and the leader stopped speaking Raft with it | `starts-room` serves that file in the same way |
| no vote moved, since zones counted for more than room, and neither full voter was fit to stay while the other was replaced | `VoterChoice` ranks an exhausted disk above zones, and lets a full voter stay for that step |

On five real nodes with two small tmpfs disks, writes got 429 for about 4 seconds, and the votes moved. Both nodes then restarted on those logs.

**Cost.** About 4 MiB more on each member. The members may all be in one zone until room is made, and the status says so.

**What is left.** Each room serves once, until the disk has plenty again, so a member that restarts meanwhile stays out. On three machines, nothing is served once both have restarted: `twoMembersWithNoByteLeftMayRestartInTurn` is expected to fail. On four machines the restart of both left three nodes ready, and on five all.
A file system that copies on write, such as Btrfs or ZFS, may need room to write over a file; none was tried.

**Tests.** `TwoFullDisksTest`'s `writesGoOnThoughTwoOfThreeMembersLoseEveryByteAtOnce` and `onFourMachinesTheLedgerGoesOnAndNamesTheDisks` failed before.
The first used to ask for writes on four machines, of which two had room. The guarantees and `everyRefusalIsA429ThatNamesADisk` say that those get 429 whatever the ledger does. So it now has five machines, and the second keeps the four.
