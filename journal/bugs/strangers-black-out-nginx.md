# Behind nginx, a feed with a revoked token got every client a 503

**Found by** an independent test of [the sharing of limits](one-client-keeps-out-the-others.md), which had caused it.

**How it showed.** 600 connections posted 200 kB each with a wrong token, through `deploy/nginx.conf` to three `512m` nodes. A client with a good token got 503
from nginx for 29 of 39 queries, while the nodes answered all of its own.

**Cause.** nginx takes a close with no reply for a dead node, and passes it over for 10 s.

1. A stranger past the rate is paused, the body that came with its head counts as a held buffer, and an eviction was a bare reset. So was every other eviction.
2. nginx sends its next request on a connection as soon as it has the 401, while the node still reads the refused body at a piece in half a second.
3. Once each node had failed once in both groups, nginx tried none.

**Fix.** An `Eviction` goes to the connection, which answers and then closes gently: with 429, or with 503 if a change is under way. An idle connection gets
the 429 too, and one in a handshake gets it afterwards. Only a reply that has begun is reset. At most 64 evicted connections stay, for 2 s at most, and the oldest
of the client with most is reset beyond that. The same path answers a request under way whose token is revoked, and a paused one when the node stops.

The node's pauses count neither as a slow client nor against a body's speed. A stranger's request with a body is the last on its connection.
nginx's second group ends in backups that are never passed over, and a count of tries keeps it within nginx's ten redirects.

| attempt | result |
| --- | --- |
| only answer the request that is served or paused | 49 of 59 still got 503: cause 2 |
| all of the node's part, without nginx's | the case passed. But 2,500 writers on nodes with 256 connections, short of CPU, got 39 of 56 a 503: handshakes timed out or were reset |

With both parts that overload left the good client 20 of 20 answers. nginx still logged about 440 closes with no reply among 30,000 writes, probably of connections past the 64.

**Cost.** A refused feed makes a new connection for each write. Evicted connections may hold about 6 MB uncounted. An evicted idle connection counts as a 429 in the metrics.
While all nodes are unreachable nginx tries four connections for each request, of up to 2 s each, where it refused at once.

**Tests.** `EvictionTest` and `ProxyTest.theExampleGives503WhileNoNodeAnswersAndNoLonger`, each case of which failed before.
