# A returning node's first clients waited up to 420 ms

**Found by** `known-issues/one-fault-under-load.py`, whose drills were run again with a timeline, the collectors' logs and each thread's `schedstat`.

**How it showed.** A kill itself kept queries under 200 ms. Most steps' worst query came in the second in which the node became ready again.

**Cause.** The rehearsal repeats only searches. Since [the stand-in went](../starting-warm.md), nothing ran the HTTP server, the parsers or the gateway before the first clients did. Those waited while about 500 classes were loaded and linked.

**Fix.** A node that has had searches to rehearse also sends itself 600 made-up requests, through a second listener with no data behind it, and asks its gateway about one point. That loads about 400 of those classes.

All runs had the full load, nodes of 8g and no start cache, on ten cores that included the load generator. The host took between none and two fifths of those cores. Answers were not checked. No request was refused in any drill.

| the returning node has | history | build | the worst query at each of three kills, ms |
| --- | --- | --- | --- |
| three cores | 10 minutes | before | 404, 424, 293 |
| four, and the others share five | 2 minutes | before | 259, 146, 440 |
| the same | 2 minutes | a prototype | 111, 105, 169 |
| the same | 2 minutes | after, two runs | 137, 122, 50; 111, 53, 73 |

The 440 came before the return, while the other two nodes' cores were full. With the fix, the worst query was 135 ms in three pauses, 36 beside a slow node and 89 beside a full disk, in one run each.
On three cores and before it, those were 404 in the pauses and 249 beside a slow node, with a generator that was late.

**Cost.** Such a node is ready about a second later, and three at most.

**What is left.** The script was not run at its own size, and `refusals-amid-faults` not at all, so their row stays. A rolling restart with the prototype still had a query of 399 ms: the next node stops at once, and in that run its new process started on cores that the other two used.
The clients' TLS and the gateway's batching of writes are not rehearsed.

**Tests.** `RequestRehearsalTest` shows that every made-up request is served, that none reaches the node's data, metrics or log, and that a failure only ends the rehearsal. Only the script shows the wait itself.
