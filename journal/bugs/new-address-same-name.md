# Peers kept a restarted node's old address

**Found by** an independent test of a rolling restart in which nodes kept their host names and got new addresses.

**How it showed.** The first node was ready again, the second was stopped, and writes got 503.

**Cause.** The restarted node had dialled its peers for small messages. They dialled it for rows, at the address that the JVM had cached for 30 s. A failed look-up was cached for 10 s.

**Fix.** Every command keeps both for a second.

**What is left.** A name service that itself gives the old address.

**Cost.** One look-up a second for each peer that cannot be reached.

**Test.** `MovedHostIT`.
