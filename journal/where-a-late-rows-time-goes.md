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

## After

0.6.0 and 749214ab ran alternately on the quiet machine, three times each, with 19 minutes stored and the page cache of three nodes of 16 GiB. The command had `--load-cores 12-23 --warm-up 15s --duration 30s`.
0.6.0's first run had not ended after 560 s, and left no output. The host took 32 core-seconds from the last of the new runs, and under one from each other run. All 153 checked answers were exact.

| | 0.6.0 | 749214ab | the target; the limit |
| --- | --- | --- | --- |
| the storm is stored after, in s | 133; 137 | **79; 75; 86** | 75; 60 |
| a query then: typical, in ms | 19; 12 | 15; 15; 16 | |
| its slowest 1% | 139; 100 | **99; 93; 102** | 50; 4 |
| its slowest | no reply; 428 | 272; 274; 352 | |
| a live write's slowest 1% | 138; 117 | 132; 134; 141 | 200; 10 |
| cores, of 12 | 10.9; 9.6 | 10.5; 10.5; 10.1 | 3.3 at least |
| ns that a late row adds on each node, searches included | 4,000; 3,400 | 2,300; 2,100; 2,300 | 1,000; 630 |
| the search time for an answer, in µs, with waits for a core | 2,450; 1,990 | 2,170; 2,110; 2,270 | 55 at least |
| level, at 1 x: a query's slowest 1% | 11.2; 13.2 | 11.2; 12.2; 15.8 | |
| cores then | 2.28; 2.39 | 2.16; 2.46; 2.37 | |
| the bulk load, million rows a second | 3.48; 3.34 | 3.42; 3.23; 3.23 | |

So the storm takes three fifths of the time, and the main job is about as quick. The bulk load may be 3% slower; these runs cannot tell.

**The p99 and the price of a row are missed.** A late row costs about 2.9 times a punctual one's 770 ns, from 4.8. One node with two minutes stored [had shown 1.5 times, 60 s and a p99 of 60](a-backlogs-rows.md#what-stands-in-the-way), so that rig flatters by far.
The nodes are still as busy as before, since late writes take whatever the searches leave. A search still takes ten times as long as when level, and the searches' threads are in use on over four of the twelve cores. No profile was taken of three nodes after the changes; the one node's is behind that link.

### At 2.5 x

This is one run each, with about 12 minutes stored, and **no answer was checked.** My time limit ended the runs before their checks, and their folders then filled the disk for the others. The new build is c1affd39, from before the last changes.

| in 300 s | 0.6.0 | c1affd39 | the target |
| --- | --- | --- | --- |
| million late rows stored, of 240 | 61 | 87 | all |
| a query: typical; slowest 1%, in ms | 9; 215 | 14; 120 | 200 |
| attempts to write live rows that were refused | 36,862, all in the last minute, perhaps for a full disk | none | none |
| cores; search threads in use | 9.4; 4.7 | 10.7; 7.5 | |

**What stands in the way is the search of late rows.** Each of 5,000 queries a second took 1,500 µs, against 280 when level, and that paces the late writes to 290,000 rows a second. The one-node rig had stored 700,000.
