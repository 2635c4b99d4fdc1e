# Large gzipped writes refuse each other

**Found by** an independent test of large writes. 0.4.0 does the same.

**How it shows.** Five clients each send 270,000 gzipped rows to an idle `512m` node, and obey `Retry-After`. None is stored in 40 s. In turn they take 3 s.

**Cause, by reading.** A gzipped body leases memory as it is parsed, and then asks for six times as much, which fails while the others hold theirs. The fixed `Retry-After` keeps the clients in step.

**Fixed** by letting [large writes wait for memory in order](../one-memory-queue.md). Nothing was lost or wrong.

**Test.** `large-gzip-writes-starve-each-other`, which now demands that all five are stored, and `RequestMemoryTest`.
