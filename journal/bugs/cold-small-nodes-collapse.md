# Many cold, small nodes collapsed where 0.3.1 had not

**Found by** running both releases as 100 nodes on one machine. 0.4.0 refused a sixth of the queries.

**How it showed.** Once queries joined the feed, nearly all were missed and a quarter of the feed was acknowledged, with no gain until the run was ended.

## Causes

1. **The hot index**, which 0.3.1 did not have. A node of 512 MiB has 17 MiB for it, and those that were looked at held about 1. Yet every holder ran its code cold, on a tenth of all cores or more, and had to compile it too.
2. **Seals had a lower priority in the kernel than the code that refuses writes.** A small node has memory for seconds of rows, and then its feed waits for a seal. Each sealing thread got a fortieth of a core.
   One tile with two such replicas holds up all writes, whose retries take more cores. 0.3.1 had this too.

## Fix

In a cluster of over 12, a small node begins no hot index unless `hot-bytes` gives it room for the usual 30 slabs. A small node's builds run at the feed's priority. They still give way to its own queries.

## Every run

Each is a single run of `bench --memory=512m --preload=2m --seed=5`, on a machine whose other cores were busy to a varying degree. Times count from the first query. No checked answer was wrong.

These had 40 nodes at 0.1 x on eight cores, and were patched to draw 5 first tiles, so that as many nodes in a hundred hold one.

| build | preload | queries missed | the feed was level after |
| --- | --- | --- | --- |
| before | 99,000 a second | about three in four, until it was ended after 30 s | never |
| the optimising compiler at nice 15 | 74,000, and it was ended | | |
| no hot index | 112,000 | 563, all in 11 s | 21 s |
| and no thread at a lower priority | 117,000 | 694, in 10 s | 25 s |
| no hot index, and a short queue (below) | about 150,000 | 506, in 10 s | 15 s |
| 0.3.1, with its 12 tiles | about 98,000 | 174, in 14 s | 36 s |

These had 80 nodes at 0.2 x on 16 cores.

| build | preload | queries missed | the feed was level after |
| --- | --- | --- | --- |
| no hot index | 220,000 | 3,562, in 30 s. Writes all but stopped for 15 | 60 s. Twice the feed then refused nothing |
| and seals at the feed's priority, and a short queue | 356,000 | 402, in 5 s | 15 s |
| **no hot index, and seals at the feed's priority: what ships** | 283,000 | 1,675, in 13 s | 30 s |

The first of those is `cold-nodes-recover`, and held. The last is `new-tiles-on-small-nodes`. Its 12 tiles gave way to 2 with nothing refused, and those to 5 under twice the feed.
No query was missed then either, but they took up to 2.5 s, and 11 attempts to write failed. So a new layer no longer collapsed, and that script still fails.

## What failed

- **A lower priority for the compiler.** It has a third of the cores, but the store's vector code is many times slower until it is compiled.
- **A short queue.** An overloaded writer gave a batch up after 0.5 s and not 2, and its gateway answered 429 at once, since acknowledgements took as long as the clients' time-out. In the simulation that cut the rows
  that were stored twice tenfold. But 20 and 40 nodes with clients that hang up after 2 s worked off a backlog about as soon without it, and one slow writer could then have caused 429s. It was left out, though both real runs with it were level sooner.

## What is left

The first queries still meet cold code on every node, so `many-cold-nodes` stays open. A small node's 4 s on the stand-in serve only about 40 queries. Nothing ran on 100 nodes or more.

**Cost.** Such clusters search their tails and segments alone, as in 0.3.1. Once warm, the 80 nodes had a p99 of 35 to 160 ms. A small node's seals can take cores from other nodes' queries.

**Tests.** `SmallNodesTest` and `SchedulerTest.onlyASmallNodeSealsAtTheFeedsPriority` hold the two changes, and failed without them.
