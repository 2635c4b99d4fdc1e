# Behind the shipped nginx, brief writers hid a paused node, and it used up the connections

**Found by** an independent test of [the fix for brief queries](nginx-keeps-paused-node-for-brief-clients.md).

**How it showed.** With one node paused and clients that wait 5 s, a third of the writes got no reply for as long as the pause lasted, or a tenth of the requests if half were queries.
At 400 queries a second, the waiting ones took all of Debian's 768 connections, and requests to the sound nodes failed too.

**Cause.** A write whose client had gone ended before its time-out, which counts no failure and even clears an earlier one. And nothing bounded the requests that wait for one node.

**Fix.** A write's first try now runs to its time-out too. That had been built before, and undone, since nginx then passed an abandoned write on after a later deletion. Three things now prevent that.

| how it could set out late | what stops it |
| --- | --- |
| the first try fails or is declined, and another follows | `@unless_abandoned` comes between them. nginx has no directive that asks whether the client is there, but it looks while it delays a 401 |
| the first try itself goes on to the next node | only within 20 ms. With no such step, an unready node would never count as failed |
| a lost SYN is sent again after a second | that try gives up connecting after 0.9 s, and the next node is tried |

nginx before 1.19.9 overlooks a connection that closed earlier. So with 1.10 to 1.19 a write goes the way of admin commands, as before. No such version was run.

`max_conns` leaves a paused node half of a worker's connections at most. Where every node has that many, the second group takes the request.

| option | why not |
| --- | --- |
| `least_conn` | watches count as connections, so a node that has just restarted would get every request |
| a probe before each write, by `auth_request` | it doubles the requests, and with two nodes left, one gets all probes and the other all writes |
| a probe beside it, by `mirror` | it holds up the next request on the client's connection, which may then set out late |

Those three were reasoned, and not built.

| script, three runs each | now |
| --- | --- |
| `nginx-keeps-paused-node-for-brief-writers`, and `-clients` | about 18 of 450 requests get no reply, and 1 of the last 100 |
| `nginx-pause-uses-up-connections` | 192 of 6,400 wait for the paused node, and all others are served |
| `nginx-passes-on-abandoned-write` | it still holds |

**Cost.** A write whose client has gone holds its connections for up to 8 s. A node whose connection or TLS handshake takes over 0.9 s is passed over for 10 s, where that took 2 s.
nginx learns of a pause only from requests, so a third of them still meet it in the first 8 s, and then one in about 18 s.

**Tests.** `ProxyTest.orIfItsOnlyClientIsAWriterThatDoes` and `aSilentNodeHoldsOnlySoManyOfItsConnections` fail with the earlier file.
`aWriteThatIsDeclinedLateGoesOnUnlessItIsAbandoned` fails without `@unless_abandoned`.
