# A change did not fail over from a node whose certificate was refused

**Found by** an independent test of the Java client.

**How it showed.** With one expired certificate among three nodes, 3 of 20 `PUT`s threw, though nothing had been sent.

**Cause.** Only a failure to connect counted as a request that had no effect.

**Fix.** A certificate that the client refuses counts too. Other failures of the handshake do not: the JDK's client may give the
same exception when a connection closes later, and a change must never run twice.

**Cost.** Nothing.

**Tests.** `RefusedCertificateIT`.
