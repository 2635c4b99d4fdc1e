# Why `chaos --nodes 4 --seed 12` fails now and then

**Found by** that run, in `known-issues/refusals-amid-faults.py`. **It is not fixed.**

**How it showed.** Three runs on one busy machine. Other work may have shared the cores of each, so the counts of cores are upper bounds.

| cores for the nodes and the clients | owed queries that failed | when |
| --- | --- | --- |
| 8 | none of 5,230 | |
| 8, beside four busy threads | 60 of 5,224 | the four that the report lists were 429s, 7 s after the founding and in the first second after a restart of all |
| 4 | 9,933 of 17,943, and most writes | from the first second, before any fault |

No run lost a reading or gave a wrong answer.

**Cause.** In these runs it was cold nodes with too little CPU, and no particular fault. The kernel's `schedstat` was read each second in the third. The main loops waited for a core about ten times as long as they ran,
and the HTTP loops 20 to 35 times, in the first minute. The compilers took a quarter of the CPU, and so did the clients. In the second run a node's warm-up ended after 5 s, having served 24 queries.
A single 429 on an otherwise quiet machine, as was first seen, did not show, so it may have another cause.

**Why it stays.** It is the same shortage as in `many-cold-nodes` and `slow-after-power-loss`, and [what was tried there](../short-of-cores.md#what-failed) applies. A longer warm-up would delay every return from a power loss.

**Test.** The script stays, with its row in the README.
