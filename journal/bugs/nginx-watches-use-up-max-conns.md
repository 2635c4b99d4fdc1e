# Watches used up nginx's `max_conns`, and a paused node was then not passed over

**Found by** an independent test of the change that added `max_conns`. No release had it.

**How it showed.** 400 watches were opened through one worker while a node was down. The node returned and was paused. From 25 to 45 s later, 34 of 100 queries got no reply in 15 s.

**Cause.** The watches filled both sound nodes' limits, so every request went to the last resort, which has no short time-out and uses unready nodes.

**Fix.** For a watch, an export or a backup, the limited group only answers a `/healthz`. The stream then goes straight to the node that answered, and counts nowhere. If that node fails before it replies, the stream goes through the group as before, and does count.

A group of their own for streams was not tried. It would not learn from queries and writes that a node is paused, so new streams would wait a minute for it.

**Cost.** A stream begins with one more short request and a new connection.

**Tests.** `ProxyTest.aWatchDoesNotCountAmongThem` failed before. `aStreamGoesOnFromASilentNode` covers the choice of a node. The script is `nginx-watches-use-up-max-conns`.
