# A damaged last record passes for a torn one beside an emptied member (open)

**Found by** reading, after [the same fault with `trust-disks`](damaged-trusted-log-counts-beside-an-empty-one.md), and staged in the simulation.

**How it showed.** One member lagged, the power failed, a second came back empty, and the third's log had damage in its last record. The cluster served without what only that record held.

**Cause.** Without `trust-disks` a member keeps no `ledger/reach`. Its disk is then the same as after a write that the power cut tore, and a power cut with one lost disk must heal by itself.

**Not fixed.** Damage before the last record now counts. For the last one, every member would have to keep `reach`, which is a second sync in every cut of the main job. It takes a reboot and two disks at fault, which is past the guarantees.

**Test.** `KnownOutagesTest.norDoesOneWhoseLastRecordIsDamagedThoughDisksAreNotTrusted`.
