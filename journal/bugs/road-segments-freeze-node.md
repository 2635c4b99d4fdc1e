# 50,000 road segments froze a node

**Found by** a reading of the design, and an independent test of queries.

**How it showed.** Once such a query was 1.5 s old, its node answered nothing for a minute, while `/readyz` gave 200.

**Cause.** Each sweep asked, for every unanswered share, whether the query was large, and that added up the corners of all its regions.

**Fix.**

- A query's size is judged once. A replica finds the shares that it is still computing in a set, and `Scans.shed` compares only the scans of one tile. Both were quadratic too.
- A query of many shares is swept less often, 5 µs a share apart.
- Shares are charged against the memory for open queries, and one query of many parts may have 100,000, or what its node has room for. The largest query counts for three quarters of that memory, so it no longer gets small ones refused.
- A node whose main loop has stood still for 2.5 s is not ready.
- A search whose thread lost its core before its first share was never queued again. It now always does one.

**Cost.** A query that needs more searches than the limit gets 400. Before, it ran into its deadline, or out of heap.

**Test.** `ManyRegionsTest`. Without the fix, two of its cases had not ended after two minutes.
