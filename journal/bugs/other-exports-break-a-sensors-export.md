# Other clients' slow exports broke one sensor's export

**Found by** an independent test of [the fix for slow exports](slow-exports-end-nodes.md). No release had it.

**How it showed.** Beside 22 slow exports, a slowly read export of a sensor with 900,000 readings broke off near row 600,000.

**Cause.** A replica that is short of room drops idle cursors, whose readers begin their section again. One sensor's sections may have more rows than a reader remembers.

**Fix.** Such a cursor stays, as a backup's does. It is still counted, so no new scan begins while there is no room. Smaller sections would have slowed every sensor's export.

**A lead.** By reading, such an export also breaks off visibly if its rows move to the disk or its replica is lost, as in 0.5.0.

**Test.** `SlowExportsTest.oneSensorsExportKeepsItsCursorAmongThem`.
