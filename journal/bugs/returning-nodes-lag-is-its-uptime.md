# A returning node's merge lag is the time since it rejoined

**Found by** an independent test of the fixes of starting.

**How it showed.** A node missed 45 s of a feed and returned on a link of 6 Mbit/s. Its merge lag began at 0 and rose to 72 s, while it went from none to 48% of the rows.
The [warning](returning-node-is-starved.md) came after 30 s, and blamed cores or disks if the lag did not fall.

**Cause,** by reading. `Follower.need` stamps each chunk with the time at which this process heard of it, so the whole backlog has the time of the return.

**Changed.** The warning and the manual now say that the node has been catching up for over 30 s, and give no advice to watch the lag.

**Still open.** The lag itself is as wrong as before. Taking it from the cut's own time was not tried, since that could change the server's timing. No answer is wrong.

**Test.** The script `returning-nodes-lag-is-its-uptime`, which is listed as slow and still shows it.
