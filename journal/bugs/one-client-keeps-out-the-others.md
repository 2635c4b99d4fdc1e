# One client could keep out all the others

**Found by** a reading of the limits, and the scripts of two known issues.

**How it showed.** 5,000 connections with half a request and no token got every other client a 429, and made `/readyz` give 503. Behind 2,000 that asked for the
map's script and did not read it, other requests took 6 to 21 s. One token could take all watches, or all memory for bodies with stalled uploads.

**Cause.** Each limit was one sum for the node, and a connection was admitted before any token was seen. Pipelined requests were leased from the memory for bodies,
at up to 3 MB a connection, whoever sent them. And a deaf client had the node copy megabytes into the kernel's buffer.

**Fix.** Each request gets a `Client` before any work is done for it, and `FairShares` finds the one that holds most. It is a tree of token, address and
`X-Forwarded-For`, so a proxy's clients are told apart, and a made-up header only divides its sender's own share.

- Connections, watches and held buffers are taken from the largest holder. Strangers have only the connections that tokens leave.
- Memory cannot be taken back from a write in progress, so a client must leave free a fifteenth of what it holds.
- Strangers share 1,000 requests a second. It is the request that waits, and not the connection after it, since a proxy sends a token's request on the same connection next.
  The kernel takes 8 KiB of a stranger's unsent reply. A connection that is closing no longer decodes its input.
- A watch leases its long head. As a held buffer it made watches the stalest holders, which were dropped first.

| option | why not |
| --- | --- |
| a limit for each address | behind a proxy it is the limit for all |
| a fixed part for each token | one client that may use the whole node today could not |
| keep `/readyz` at 503 when full | one token would have the balancer drop every node |

**Cost.** One client's small requests may fill 15/16 of the memory for bodies, not all. A token is hashed twice for each request, and each change of a lease takes a lock.
Pipelined requests that wait now have the smaller room of the held buffers, 17 MB at `512m`.

**What no fix here reaches.** A TLS handshake comes before the token, so a flood of them takes CPU from all.

**Tests.** `FairnessTest`, each case of which failed before. With the fix the slowest request beside the 2,000 took 1.8 s, on a busy machine.

`ConnectionTest` had asserted that `/readyz` gives 503 at the limit, and that a connection which has only probed keeps its place. Both were this bug. It now fills the place with a request of the API.
