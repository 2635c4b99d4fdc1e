# A returning node's merge lag is the time since it rejoined

**Found by** an independent test of the fixes of starting.

**How it showed.** A node missed 45 s of a feed and returned on a link of 6 Mbit/s. Its merge lag began at 0 and rose to 72 s, while it went from none to 48% of the rows.
The [warning](returning-node-is-starved.md) came after 30 s, and blamed cores or disks if the lag did not fall.

**Cause.** `Follower.need` stamps each chunk with the time at which this process heard of it, so the whole backlog has the time of the return.

**Fix.** A replica that has yet to reach the cut at which it began adds the time that it missed: from its oldest unapplied cut to the newest that the buffer then had.
Both times are in the ledger, so the node's own clock plays no part. The warning now says that the node is over 30 s behind, and comes at once.
The lag still rises while a node applies less than a second of the feed each second, as in the script.

Stamping the chunks with their cuts' times was the other way. Those stamps also steer pulls, credit and readiness, which now stay as they were.

**Cost.** A returning replica's tile counts as behind up to half a second sooner, and gets no further reader meanwhile. If a leader's clock was set during the absence, the figure is off by as much until the node has caught up.

**Test.** `ReturningLagTest`, which saw 3.7 s in place of 50 before. The script holds.
