# Slow exports broke off when their tile left the map

**Found by** an independent test of [the fix for slow exports](slow-exports-end-nodes.md).

**How it showed.** A dataset was deleted during 24 slow exports, and 11 of them broke off.

**Cause.** A replica that had dropped a cursor answered `ABSENT`, though it still held the share. The gateway then struck it off, and the map named no other.

**Fix.** It answers `BEHIND`, which leaves it a holder. That also covers a cursor that is lost when its rows move to the disk.

**Test.** `SlowExportsTest.soTheyDoThoughTheirDatasetIsDeleted`.
