# Why healthy nodes refused

## The problem

On three machines of four cores, `chaos` seed 332 [still broke `queries-go-on`](short-of-cores.md) with 309 429s, and seed 331 had 39 writes refused.
A flood of queries was answered at p99 881 ms. We had blamed a queue in the sockets, and had no cause for the rest.

So a build counted, for each 100 ms, the reason of every refusal, each queue's real wait, the hot index's decisions and each thread's CPU time.
All runs below had those counters. One machine was about half as fast as the others, and its tunnel took over a core in a flood.

## Causes

| what clients saw | cause | what was done |
| --- | --- | --- |
| 429s just after a layer changed, from second 210 on | A hot index began only below three quarters of the heap's share, but slabs were dropped only above all of it. After 150 s they lay between, so the next layer's tiles never got an index. Searches took 3.5 to 4.3 s of thread time a second, against 0.4 before and 1.3 with only the busy loop (see below) | An index begins whenever the heads have room, and the oldest slabs give way |
| the same 429s, behind a wait of under a second | The wait grew faster than the clock, which counted as a flood. But searches had turned slow, and no more queries came | The queue must also grow twice as fast as queries usually come |
| 224 writes refused as a pair returned | With the third node gone, credit needed both replicas. The restarted one took 4 s over the buffer, while its peer had three idle cores | A replica that is catching up has no say, unless all are |
| a flood's p99 | The sockets were a wrong guess: a round of them took 180 ms at most. One loop's searches waited up to 976 ms beside idle cores, because others took them only when they had none | A loop takes another's search if that is a millisecond older |

The full disk only moved a third of the queries to the other two nodes. The 309 refusals themselves did not come back on these machines until a core was taken from each.

## Every run of `chaos`

The commands are [the earlier ones](checking-one-cluster.md). The first three runs were for diagnosis, and their answers were not checked.

| seed | build | healthy nodes refused | |
| --- | --- | --- | --- |
| 332 | before | nothing | but in seconds 219 to 225 searches waited 0.8 s, and 284 queries were not sent |
| 331 | before | 224 writes as the pair returned | after the power loss of all, a node that was not yet ready refused 8 queries with 429 |
| 332 | before, with no slow machine, and one busy loop on each machine from second 200 | 61 queries | 17,470 were not sent. This gave the first two causes |
| 332 | all four mends | nothing | passed: none of 95,475,246 readings lost, 494,131 exact answers, and none of 419,273 owed queries failed. 3,514 were not sent |
| 331 | all four, and the rehearsal before readiness | 1 write as the pair returned | **failed `refusals-take-five-seconds-at-most`**, see below. The rest was kept: none of 101,542,364 readings lost, 443,810 exact answers, 1 undecided, and none of 397,103 owed queries failed |

The last run cut its node off by dropping all that it sent, to the client too. So all 531 requests to it timed out, or were answered after the healing, and no refusal could arrive.
That is a fault of the set-up, but it leaves the refusals of a cut-off node untested here. The run was not repeated.
Its one write got 429 because a writer that has lost its peers counts its standing queue as overload, and the gateway still went by that as the ledger came back.

Its power losses came 15 to 18 s later than planned, and the restarts followed after 7 to 9 s and not 2. So only 13 s of load followed the readiness of two nodes.
The pair was ready 27 s after the start. After the power loss of all, and before any node was ready, 11 queries and 32 writes got 429: a cold search took 30 to 50 ms.
The node that was cut off was excused until 6 s after the healing, which was chosen and not measured. It gave one 503 in that time.

## A flood of queries

Each run had two floods of 24,000 a second for 20 s, three times the capacity at p99 50 ms, with three minutes stored. Times are p99 in ms.

| build | answers | the same after 4 s | acknowledgements | 429s | writes refused |
| --- | --- | --- | --- | --- | --- |
| before, one flood | 709 | 449 | 819 | 0 | 14 |
| **loops share their searches** | 569, 303 | 350, 322 | 326, 283 | 0, 0 | 0, 0 |
| and a search is charged its loop's other work (db7d8bf) | 2,380, 320 | 2,310, 236 | 1,820, 311 | 21,813, 0 | 62, 0 |
| or at most 256 queries are passed on | 676, 377 | 502, 348 | 291, 268 | 1,619, 0 | 2, 0 |
| or only dear searches are passed on early, and 256 under a flood (43faacc) | 494, 533 | 522, 537 | 449, 232 | 21,388, 10,756 | 0, 0 |

Only the second was kept. **The aims of 200 and 100 are missed, by the slow machine alone**: the other two had p99 28 to 43.
It is no true flood, since the cluster answers all of it. The slow node hovers at its limit, where its loops get 1.0 to 1.4 cores.

- **Passing a query on costs that node more than searching does.** It searched 8,000 a second while it passed none on, and 2,500 while it passed 4,500 on.
  The true estimate of the wait made it pass on sooner, and so lost. The paths of a flood are also cold, and the compiler took up to 0.9 cores.
- **Without passing on, it waits 300 ms before it sheds**, since 12,000 arrivals take 1.5 s. A shorter clock would refuse bursts of dashboards, and was not tried.

## Other figures

| drill | measured | bottleneck |
| --- | --- | --- |
| 3,000 dashboards on new connections, three runs | median 142 to 272 ms, the last after 1,110 to 1,310 | The client's tunnel dropped packets, 204 to 357 of them SYNs, which TCP repeats after a second. The nodes' listeners dropped none in the run where that was read |
| the same on 512 connections a node, one run | median 109, the last after 737 | A node that had restarted 30 s before, whose searches took 1 to 3 ms. The others were done after 0.2 and 0.4 s |
| the leader paused; killed. One run each | the others' worst query 108 and 44; 186 and 60 | The slow machine, whose worst is 77 to 240 with no fault. The stalls were 573 and 371 |
| the usual load | not improved | Below |

At the usual load a node paused for 5 to 10 ms every 2 s, which is 0.4% of the time, and a query also meets the pauses of the voter that it asks. Its 1.1 cores went to the main loop
(0.26, a third of it system calls), the client loops (0.19), applying (0.11), folding (0.09), the compiler (0.09), and the logs, Raft and builds (0.07 each). No part is large enough for a cheap gain, and
[other collectors](system-speed.md) have lost before. Nothing was changed, since no quiet machine was free to tell 5 ms from 9.

## Slow disks on every node

`WriteCreditTest.slowDisks…` had failed on 3 of 14 other seeds. After these mends it stored 17,170 to 37,800 rows on seeds 1 to 40, where it needs 16,000. Before them, seeds 1 to 15 passed too.

- **The spread is the system's.** At about three times what such disks take, the rate swings between 1,000 and 11,000 rows a second, every 6 or 7 s, and about a third of the refusals are 503s.
  By reading, a gateway drops its limit half a second after the last word of overload, and then admits more than can be stored in time. This was not mended.
- **A stall of 6 s at the first checkpoint is probably the simulator's.** A task books the disk for all its syncs at once, so the logs cannot come between them.
