# Large ledger entries ended every member, and none started again

**Found by** an independent test of the stated limits.

**How it showed.** 999 idle datasets with a retention of a minute made one entry of 118 KB a second. After 15 minutes all three `512m` members ran out of heap with a log of 87 MiB, and again at every start.

**Cause.** Snapshots came only every 5,000 entries, and the whole log is on the heap. A rewrite encoded it into one array and copied that. A start held the file, its frames and the entries at once.
MicroRaft also keeps 500 entries behind a snapshot, and sends 256 in a message, whatever their size.

**Fix.** `consensus.Compactor` also takes a snapshot after 5 MB of entries, or the last snapshot's size if that is more, and keeps a quarter of that behind it. An append ends at 512 KiB.
The file is written in steps (`env.StoredBody` encodes a large record twice, first for its length and checksum) and read in steps (`env.FileRange`). The format is unchanged.
Writing a large state as several frames was rejected: a damaged file would then give a state that the member never had.

Snapshots at any index brought two traps. MicroRaft moves its ring's head *back* over emptied slots when two snapshots are under 500 entries apart, so `RaftRing` sets the head after each.
And a follower refuses entries that it has compacted, which the 500 used to hide, so they are cut from an append first.

**Checked.** The log now stays under 6 MiB. The three folders that 0.4.0 had left with 87 MiB started at `512m` in 11 s, and answered.

**Cost.** A snapshot each minute in that case. The entries are as large as before. While an upgrade is under way, a 0.4.0 member that is sent such a snapshot can meet the first trap if it then leads a lagging member; it stops, and starts again whole.

**Tests.** `LargeEntriesTest`, `LargeLogTest`.
