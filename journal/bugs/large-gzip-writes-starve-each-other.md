# Large gzipped writes refuse each other

**Found by** an independent test of large writes. 0.4.0 does the same.

**How it shows.** Five clients each send 270,000 gzipped rows to an idle `512m` node, and obey `Retry-After`. None is stored in 40 s. In turn they take 3 s.

**Cause, by reading.** A gzipped body leases memory as it is parsed, and then asks for six times as much, which fails while the others hold theirs. The fixed `Retry-After` keeps the clients in step.

**Not fixed, and no fix was tried.** It needs requests to wait for memory in order of age, where today they are refused at once. Nothing is lost or wrong.

**Test.** `large-gzip-writes-starve-each-other`, which is expected to fail.
