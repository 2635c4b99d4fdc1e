# With one hung disk, new exports and backups failed at the sound nodes

**Found by** an independent check of clients' requests under faults.

**How it showed.** One node's file system answered nothing while its process ran on. Long afterwards, every backup through two of the four other nodes got 503.
The hung node's own exports sometimes got no reply in 8 s.

**Cause.** A scan was opened on the main loop, and read on the pool `heavy`, whose threads waited for the disk. An export cannot turn to another replica once it has begun.
A page's time-out also ended before the page was decoded on that pool, and left out the time that the opening had taken.

**Fix.** A replica pins its shares at once, but answers by way of that pool. The gateway asks another after a third of its time, outside the retry budget, since no work
is doubled. The first page's time counts from the request's arrival, and each page's until it is decoded.

Asking again after the usual 30 ms would often pin a second copy on a merely busy node, and exports share a limit on memory.

**Left.** Until those threads are all stuck, the export that meets the hung disk first breaks. So does one whose node is lost midway, as the guarantees say.
Going on from another replica would need each share pinned twice from the start, since no replica can go back to an old cut, and an order of rows that all replicas share.

**Cost.** An export that meets such a node, or a lost message, begins a second later. A page that waits over 4 s for the gateway's own pool now breaks the export.

**Tests.** `HungReplicaTest`.
