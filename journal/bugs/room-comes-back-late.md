# Deleting a dataset from full disks freed nothing for five minutes

**Found by** an independent test of disks, on three small file systems.

**How it showed.** The files' names went at once, but every node kept the segments mapped. Writes got 429 for 333 s more.

**Cause.** A mapping ended only when the collector found it dead. A concurrent cycle takes young objects for live, and a node that refuses writes has almost no young
collections to age them. Every file that leaves a node was affected: a deletion, a retention, a merge, a move, a repair, and the locators.

**Fix.** Files are counted. Each list of segments that is held counts in each of its files. The store holds its newest list, and an earlier one for 50 ticks.
Searches, adds, folds, rebuilds of the hot index, scans, offers of a copy and the rewriting of a lone copy hold what they read. A read that comes too late gets
`OutdatedException`, which a query answers as it does a cut that is no longer kept. Once a file's count is 0, `Disk.discard` maps anonymous zeros over it.

**What was not chosen.** Closing a shared arena unmaps at once, but `Prefetch` reads by unchecked address, so one missed hold would crash the process. With zeros it
fails a checksum. Dropping the weak references and asking for more collections would have left the time to the shape of the garbage.

**Cost.** Two monitor operations for each add and each search of segments; not measured. A query that waits over five seconds between pinning and searching starts again.

**Tests.** `RoomComesBackTest` reads `/proc/self/maps` while it still refers to the deleted versions, so no collection can pass it.
