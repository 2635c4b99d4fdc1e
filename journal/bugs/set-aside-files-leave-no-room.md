# Files that were set aside left no room for a copy

**Found by** [a check of the limits](../checking-the-limits.md). 0.4.1 deleted such files, and healed.

**How it showed.** A node returned on a folder from before the upgrade, and set its tiles aside. Its disk could not hold them twice, so they stayed on two copies until an operator deleted the old ones.

**Cause.** Nothing could tell whether those files had another fork's only readings.

**Fix.** While a copy lacks room, `SetAsideSweep` reads each such tile, and seeks every reading and its tags in the cluster. A tile that has none of its own is deleted. Any other stays, as does a damaged one, and the log says why.
Asking only whether the manifest's entry is in this ledger would be quicker, but a folder from before the upgrade names no entry.

**Cost.** The comparison exports each reading at least once, so it is far slower than a copy.

**What is left.** A tile with readings that the cluster lacks, expired ones included, still waits for the operator. So does a buffer that was set aside. Such files may be the only copy of those readings, so no node should delete them.
`OtherForksRoomTest.aNodeHealsThoughATrialsFilesFillItsDisk` is expected to fail. The buffer has no test of its own.

**Tests.** `SetAsideRoomTest.aNodeWhoseOldFilesWereSetAsideHealsOnATightDisk` failed before. Its set-up had asked that the files be there after 10 seconds, and now asks that they get there within 10. `OtherForksRoomTest` shows that a trial's tile stays.
