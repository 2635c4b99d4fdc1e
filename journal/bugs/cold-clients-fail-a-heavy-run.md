# The cold clients of `chaos` failed any heavy run

**Found by** a reading of the [earlier runs](../checking-one-cluster.md#both-seeds-at-70b9d7b3) of seeds 331 and 332.

**How it showed.** In a run's first seconds the client's cores were full while the nodes idled. It held back 33,541 queries on four cores, and 7,234 on eight. Such queries [now count as failed](chaos-counts-too-little.md).

**Cause.** The clients warmed up only for TLS.

**Fix.** They also do so from 100,000 readings or 1,000 queries a second, at a quarter of the load. The nodes under test see none of it, and meet the whole load from the first second. No check, limit, seed or fault changed.
At half of the load the warm-up had not ended after 70 s, on cores that were far overloaded.

**Cost.** Such a run begins about 40 s later.

**Test.** `known-issues/faults-at-full-load.py`, which held nothing back before its power loss of all. It was not run without the fix.
[A later run](../the-last-checks-of-0.5.1.md#the-load-scripts) held queries back in its first 9 s again, so that script is listed as an open bug.
