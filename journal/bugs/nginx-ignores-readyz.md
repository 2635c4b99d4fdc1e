# Behind the shipped nginx file, a cut-off node failed a third of the requests

**Found by** an independent test of the proxy file.

**How it showed.** One node of three could not reach its peers, and its `/readyz` gave 503. 50 of 150 queries through nginx got 503, for as long as the fault lasted.

**Cause.** nginx's free edition polls nothing, and the file did not count a 503 as a failure.

**Fix.** The file sends `Gridfold-If-Ready`. An unready node then does nothing and replies with 502, which no other reply has, so nginx may pass any request on, and leaves
that node out for 10 s. If none is ready, a second group of the same nodes gets the request without the header. All changes, now `POST` too, take the path that goes on only while nothing was sent or the node declined.

| option | why not |
| --- | --- |
| `proxy_next_upstream http_503` | a 503 leaves a change in doubt, so it may not be repeated, and a feed with no queries beside it would never mark the node. A query that is too heavy would mark all three |
| `auth_request` to `/readyz` before each change | a second round trip, and sending to the very node that answered loses the kept connections |
| a 421 and `error_page` | it marks nothing, so a third of the requests would each cost a new TLS connection |

**Cost.** The nodes are listed twice. A `POST` that a node took and never answered gets 503, where it got 502 or 504. Nodes of 0.4.0 ignore the header, and fail requests as before.

**Tests.** `ProxyTest.theExampleSendsNothingToBeDoneToAnUnreadyNode`, which failed with the old file, and the three after it.
