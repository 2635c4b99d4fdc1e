# A full disk in a zone of its own left two copies

**Found by** an independent test of the ledger.

**How it showed.** New readings were on two nodes, though four had room.

**Cause.** Tiles and streams both kept the full node for its zone.

**Fix.** Tiles move [as with two full disks](two-full-disks-in-zones-stop-all-writes.md). A stream leaves a full zone out, and its writer acknowledges only once two zones have synced. A hurried trim likewise waits for two zones, if two have replicas that run and have room.

**Cost.** The streams' part needs feature level 2. If the only replica in the second zone is slow, writes wait for it, as they did before.

**Tests.** `TwoFullDisksTest.aFullNodeIsNotKeptForItsZone` and `norIsAFillingBufferTrimmedOfWhatOnlyOneZoneHasSaved` failed before. `besideAFullZoneNoWriteIsAcknowledgedWithinOne` guards what held already.
