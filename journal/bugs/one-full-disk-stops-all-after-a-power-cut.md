# After a power cut, one full disk kept two sound nodes from serving

**Found by** the simulation, and shown by an independent test of the known limits.

**How it showed.** The leader had an entry that the others lacked. Its disk was kept full, and it rebooted twice. Nothing was served, and the others' `/readyz` advised `--seed`. Two full members that restarted in turn stopped the cluster too.

**Cause.** Each start wrote the log afresh, and the room that a member keeps for that served only once.

**Fix.** A log that lies in that room, and cannot be replaced, is synced again in place and appended to. A snapshot of entries that the file has is not stored then. `/readyz` says that the disk is full, and on the others names the members that they wait for.

| failed attempt | result |
| --- | --- |
| append the whole state at each start | the test's room of 16 KiB was gone after one restart of each |
| append to any log that cannot be replaced | a log that was never compacted used up the disk's whole reserve, which `FullDiskTest` caught |

**Cost.** None with room.

**What is left.** The room is 4 MiB. A member that has used all of it, and has the longest log when all three reboot, must be given room. The others now name it.

**Tests.** `FullDiskRebootTest.twoServeThoughTheFullOnesLogIsLonger` and `ifItHasKeptNoRoomTheyNameIt`, `TwoFullDisksTest.twoMembersWithNoByteLeftMayRestartInTurn`.
