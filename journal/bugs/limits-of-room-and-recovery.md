# Five known limits of room and recovery

A review of the known limits went through these again. No fix was built for any then. The three open ones have since been fixed: [may-stop](may-stop-allows-two-at-once.md), [full disks](two-members-lose-every-byte.md) and [set-aside files](set-aside-files-leave-no-room.md).

| limit | finding | test |
| --- | --- | --- |
| A tile of slabs is copied back to a nearly full node | It is no bug. A second after its start the node deletes 90 KB of the buffer's spare files, and the tile of 68 KB then fits above the reserve. The test now keeps the disk as tight as it meant to, and the tile moves | `LittleRoomTest.aTileOfSlabsThatNoLongerFitsGoesToANodeWithRoom` |
| Two who ask `--may-stop` at once both get a yes | Open. A reservation would let a read token hold up an operator, and would fail scripts that ask about each node. It could not be safe either, since nothing bounds the time from a yes to the stop. Nor can any check see damage that comes after it | `MayStopTest.norTwoThatAreAskedAboutAtOnce`, expected to fail |
| Another program takes every byte of two members' disks, of three | Open. Moving a vote takes an entry on one of them. A log that is written into room which it already owns would mend it, but changes how the log's end is found | `TwoFullDisksTest.writesGoOnThoughTwoOfThreeMembersLoseEveryByteAtOnce`, expected to fail |
| Files that are set aside leave no room for a copy | Open. They may be another fork's only readings, so deleting them would trade a missing third copy for lost data. It would take a proof that the cluster has each of their readings | `SetAsideRoomTest.aNodeWhoseOldFilesWereSetAsideHealsOnATightDisk`, expected to fail |
| Without the ledger or the tile, `recover` may save a resend's tags, or dropped readings | No fix is possible. Two runs that commit two streams' chunks in opposite orders leave the same chunks, and differ only in the ledger and the tile. So do runs with and without a retention. `recover` exits with 1 and says so | `SalvageTest` has the other cases |
