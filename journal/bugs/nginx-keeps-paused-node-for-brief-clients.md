# Behind the shipped nginx, brief clients hid a paused node, and a posted query failed at it

**Found by** an independent test of [the 8 s time-out](nginx-never-skips-paused-node.md), and a reading of the file.

**How it showed.** With clients that wait 5 s, a third of the requests got no reply for as long as the pause lasted. A `POST` of regions to `aggregate` got 503 where a `GET` went on to the next node.

**Cause.** nginx drops a request whose client has gone, and counts no failure. And the file took every `POST` but a watch for a change.

**Fix.** `proxy_ignore_client_abort` for queries, so the time-out is reached and the node is passed over. One map now sorts requests into streams, queries and changes.

| option | why not |
| --- | --- |
| the same for admin commands | a deletion that its client has given up could be passed on seconds later, after a later command. |
| the same for a write's first try | it was built, and undone. An independent test showed that the waking node declined such a write, and nginx passed it on after a later deletion, which brought the dataset back: `nginx-passes-on-abandoned-write` |
| a shorter time-out | it cuts off replies that are on time |
| `least_conn` | a client that sends one request at a time would still meet the node every third time |

**Cost.** Behind nginx, a query whose client has gone runs to its end, 5 s at most. Streams still end with their clients.
That test also showed that the waiting queries use up Debian's 768 connections at about 145 requests a second, for the seconds until the first time-out. Patient clients did that before, and the old fault lasted the whole pause, so the fix stays, and the file says what to set.

[Brief writers, and the connections](nginx-keeps-paused-node-for-brief-writers.md), were mended later.

**Tests.** `ProxyTest.evenIfItsClientsGiveUpFirst` and `aPostedQueryGoesOnFromASilentNode` failed with the old file. `theExampleNeverRepeatsAChangeThatHasReachedANode` now has writes too.
`known-issues/nginx-keeps-paused-node-for-brief-clients.py` still failed in one of six runs.
