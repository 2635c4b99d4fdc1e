# Readings were left in one zone while another was down

**Found by** reading, and then staged in the simulation.

**How it showed.** With one zone full and another down, writes were acknowledged by two machines of the third. And a filling buffer was trimmed of rows that only one zone had saved, if the tile's replica in the other was down.

**Cause.** Both rules asked for a second zone only if one had a node that was up.

**Fix.** A zone with room counts though it is down. A stream takes its second replica there, a trim waits for it, and so does a new layer before it takes over. The last was changed from reading alone.
While the only other zone with room is down, writes get a 429 that names the full disk.

**Cost.** Those writes are refused until the zone returns or is given up, or room is made.

**What is left.** If every other zone is full or given up, writes go on in one, and the status warns. The guarantees ask for that: three machines with room take writes.

**Tests.** `TwoFullDisksTest`'s `norIsAWriteAcknowledgedWhileOneZoneIsFullAndAnotherDown` and `norIsItTrimmedWhileTheOtherZonesReplicaIsDown` failed before.
