# A flood of TLS handshakes keeps out new connections (open)

**Found by** a trial of a caveat in the guarantees.

**How it showed.** Three processes repeated one ClientHello at a `512m` node on one core, which greeted about 1,000 a second. From another address, `/readyz` and
requests with a token took 4 to 8 s on new connections. A connection that was open already had its answers within 0.2 s.

**Cause.** A loop greets each connection as it accepts it, so the queue forms in the kernel's backlog, which is first come, first served.

**Not fixed.** These were weighed, and none was built.

| option | why not |
| --- | --- |
| a rate of handshakes for each address | behind a proxy it is the rate for all |
| so many unfinished handshakes for each address | a few silent connections would keep out all who share their address |
| accept at once, and greet the addresses in turn | the likeliest cure for other addresses. But the flood then turns over the strangers' connections much faster, so a client at its address would be evicted before it is greeted, where it now only waits |

**Test.** `known-issues/handshake-flood.py`.
