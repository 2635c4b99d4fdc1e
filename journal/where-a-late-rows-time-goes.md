# Where a late row's time goes

The main job at 1 x, and then [the storm](../docs/contributing/bench.md#the-storm): 96 million late rows, due within a minute.

    bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-19 --memory 13g --retention 30m --preload 17m --warm-up 20s --duration 40s --drill storm

## Before

This is one run of 8a6c7791, on a 32-core machine that did little else, with all of its page cache. About 20 minutes were stored, and 413 checked answers were exact.

| | level | in the storm | the limit, and how it is counted |
| --- | --- | --- | --- |
| the storm is stored after | | 151 s | 60 s, in which it comes. At 630 ns for each row on each node, that takes one core of its four |
| a query: typical; slowest 1%, in ms | 3.3; 12 | 20; 138 | 4, [as counted before](where-the-time-goes.md) |
| a live write: typical; slowest 1% | 21; 47 | 60; 177 | 10 |
| the nodes' search time for an answer, in µs, with waits for a core | 175 | 2,120 | 55 |
| cores, of 12 | 2.5 | 10.3 | 0.25; 3.3 |
| a node: computing; the kernel and the network; waiting for the disk; idle | 0.6; 0.2; 0.1; 3.1 | 3.1; 0.35; 0.03; 0.5 | |

So a late row cost a node about 4,100 ns: 2.6 further cores for 636,000 a second. A punctual one cost 2,070 with its share of all else, and about 770 alone.

| a node's cores, by a profile | level | in the storm | waiting for a core then |
| --- | --- | --- | --- |
| adding rows | 0.02 | 0.58, of which 0.44 seeks repeats in runs | 1.0 |
| building | 0.04 | 0.61: regrouping 0.16, checkpoints 0.15, slabs of runs 0.11, cells of tails 0.08 | 1.5 |
| searches, small and large | 0.05 | 0.60: runs and tails 0.38, of which scanning tails 0.10 | 2.2 |
| folding | 0.05 | 0.14 | 0.3 |
| clients' sockets | 0.11 | 0.22 | 0.8 |
| the main loop | 0.11 | 0.20 | 0.45 |
| the collector | 0.02 | 0.20 | |

The profile's timer misses short bursts, so it shows 0.6 of the level time and 0.8 of the storm's.

**The machines were busy, so each must get less to do.** Every node applies every row, and their times of finishing were not taken apart. The tail is the wait for a core: threads waited two to three times as long as they ran.
Seeking repeats grew with the number of runs, from 0.5 cores to 1.7 on one node, and the lag's p99 then passed 10 s.
