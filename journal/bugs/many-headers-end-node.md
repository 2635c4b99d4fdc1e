# Request heads of legal size ended a node

**Found by** an independent test of the stated limits.

**How it showed.** 800 clients with no token each sent 3,200 lines of `a:b`, and waited. A `512m` node ran out of heap.

**Cause.** The limit on connections took a head's heap for its bytes. Netty keeps about 130 bytes for each line, so a head of 16 KiB took 400 KB.

**Fix.** A head or a trailer may have 128 lines, and gets 431 past that. What a connection's heads really take, past 12 KiB, counts among the buffers that wait for clients, of which the stalest are closed.
That covers unfinished heads and trailers, the head of a request that is being served, and Netty's line buffer. Pipelined heads and pieces are leased by the same measure.

The counting alone was tried first, to refuse no head that worked before. Its test passed, but the real node still ran out of heap: a loop reads all its ready sockets before it frees those that it has closed.
A lease from the memory for requests would have let clients with no token keep writers out.

**Tests.** `SlowClientsTest`: `aHeadMayHaveOnlySoManyLines` and `soAreThoseWhoseHeadersTakeMuchHeap`.
