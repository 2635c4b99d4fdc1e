# Many requests for /metrics got other clients' writes a 503

**Found by** an independent test of the sharing of limits.

**How it showed.** A read token kept a `GET /metrics` in flight on each of 2,000 connections to a `512m` node. 16 of 21 writes of another token got 503.

**Cause.** The metrics, the map's files, and bodies and replies of 128 to 512 KiB are printed or parsed on the pool on which tiles apply their cuts. Its queue is first
come, first served, so each step of a write waited behind 2,000 scrapes. The pool for larger bodies had the same queue.

**Fix.** `FairWork` stands before both pools. It gives a pool one task for each core at a time, and the rest wait with it, where tokens, addresses and forwarded
addresses take turns. Moving the scrapes to the other pool would only have moved the queue to the large writes, and sharing one printing would have mended only `/metrics`.

**Also.** A preflight has no token, so those of an allowed origin shared the strangers' 1,000 requests a second, and then held up their page's requests by half a second.
They no longer wait.

**Cost.** Two short locks for each such task. On a node with allowed origins anybody can send preflights unpaced.

**Tests.** `FairWorkTest`, each case of which failed before.
