# Made-up searches counted as demand

**Found by** [a run at twice the load](../getting-into-four-times-the-load.md#made-up-searches-count-as-demand), and an independent review.

**How it showed.** Before any query came, third replicas counted as asked for 21 minutes back, and could push a keeper's bins out of memory.

**Cause.** `tile.Practice` warmed the search code through the same calls as real queries.

**Fix.** It is deleted, with its test and the metric `gridfold_practice_searches_total`. Marking its searches through every layer was the other way, for a gain that had never been measured.

**Cost.** None showed. Three nodes of four cores took the full feed, and then 2,000 queries a second at once. The runs alternated on a quiet machine.

    bin/gridfold bench --cores=0-3,4-7,8-11 --load-cores=12-19 --preload=4m --warm-up=0s --duration=30s

| ms | queries' p99 | the slowest query | acknowledgements' p99 |
| --- | --- | --- | --- |
| with it (a7733d99) | 63; 19 | 399; 75 | 140; 48 |
| without (9560ffc4) | 19; 17; 18 | 71; 65; 86 | 168; 47; 46 |

The machine's very first run, with it, timed out, and the host was busy in the next. The second commit also has the fixes of shedding and of declarations.

**Not shown.** That it caused the collapses at four times the load is still only reasoned. Those runs were not repeated. No test shows the bug, since the code is gone.
