# Holding four times the load for half an hour

## The problem

[The last runs](where-the-time-goes.md) held 4 x only in calm minutes. Joins, a retention's trims and searches that reached the files spoilt the others, and nobody knew which searches those were.

## The method

Three virtual machines each gave a node four cores and 16 GiB, with 16 to 22 minutes stored. They were the older EPYCs, without AVX-512, on which the main job takes about 3 of the 4 cores.
Their speed drifts by a fifth within minutes, so two runs cannot be compared. A change was therefore switched on and off every 10 s within one run, and new code was swapped into the running nodes.
[A patch](../experiments/time/stages.patch) timed each query's stages, and counted why bins were dropped and why a search read files. **Every figure here is from a single run.**

| a query's stage, in ms, with 19 minutes stored | typical | slowest 1% | the limit |
| --- | --- | --- | --- |
| gathering and a fresh cut | 4.5 | 15 to 20 | 2: a round trip |
| waiting for its tiles to apply that cut | 0 | 3 to 10 | 0 |
| waiting for a search thread | 0 to 0.5 | 9 to 21 | 0 |
| searching | 0.3 | 3 to 5 | 0.055 |
| all, in the node | 7 to 9 | 42 to 47 | |

One query in eight is passed on, and pays the middle three again at another node. Those were most of the slowest 1%.

## What was found, and what each change gains

| found | change | gain |
| --- | --- | --- |
| **Joins and trims** wrote each row 2.5 more times. While they ran, a node used 3.3 to 3.5 cores and read 60 to 120 MB/s, which pushed out the pages in which repeats are sought | Under a retention within the hot index's span, a slab stays in parts. Its expired parts are joined into a stub with their ids and one bin, which needs no new format | 2.7 to 3.1 cores and 25 MB/s. The median 10 s had a p99 of about 50 ms, against about 100. These are two runs on the same machines |
| **Each stub cost about 0.6 CPU seconds,** six times my guess, since it writes and indexes all the slab's ids again. One came for each eighth of a slab, however short | One comes for each 32 bins | From 0.25 stubs a second to 0.07. The median 10 s went from 105 ms to 47, within one run on other machines, but not alternately |
| **Folding came in waves.** All twelve tiles went by the age of the same cuts, so four threads took every core for 20 ms in each 200 | Each tile folds at a moment of its own | The wait for a search thread at p99: 17 to 11.5 ms on the slowest node, and 8.5 to 8 and 4 to 3.5 on the others. Seven periods each. A later stretch showed no gain |
| **A slow moment fed itself.** A keeper whose replies took over 80 ms, or that missed a probe by 15 ms, lost its reads to replicas that had to search files. 630 of those, at 10 to 15 ms each, made a p99 of 280 ms | Only a warm replica's least reply time counts against it, and it may be silent for 80 ms | The first cause is gone by construction. Spikes remain, from keepers that are over 80 ms behind. Not timed by itself |
| **The pool was full of holes.** Blocks were refused with 7.3 to 8.7 GB of 9.1 in use. In the twelve refusals that were looked at, all were a bin's unsaved sensors, of 2 to 2.8 MB. Seconds then fell below the usual window, so all their queries were passed on | Those sensors are in blocks of 128 KiB | Not timed by itself |
| **A bulk load was paced by its own unfolded rows.** Rows over five minutes old get no credit at 595,000 unfolded, and twelve tiles waited for 65,000 each | A tile folds at 32,000 | 2.7 to 3.7 million rows a second, on eight cores a node. The old build jumped to 4.0 once its rows were under five minutes old, which gave the cause away |
| All tiles' slabs ended within a minute, so twelve joins came on end | A first slab is shortened by up to four fifths, not an eighth | Not timed. It matters now only under a longer retention |

**What the parts cost.** A search in files meets each part's edge, and a slab has about 30 of them. The open slab was always so, and now the older ones are too. Parts also take 11.2 bytes a row, against 10.8.
A longer retention still pays for one join of each row. So **4 x under a short retention is about 0.1 cores a node cheaper than under a long one,** before old hours are counted.

## What failed

| tried | result |
| --- | --- |
| Sending clients only to keepers | No gain: p99 in the node was 72, 48 and 38 ms, against 72, 49 and 50. Clients could no longer spare the slowest machine |
| Weighing a client's choice by each node's mean latency, besides its open queries | None: the median p99 was 48 ms against 47, in 26 and 25 periods |
| Shorter slices for the threads on a query's way (`sched_setattr`), and searches at the feed's priority | No gain in either of two trials |
| Folding, building and marking in the kernel's idle class | The only variant that led in both trials: 33, 41 and 24 ms in the nodes, against 53, 50 and 32. Clients saw no clear difference. **Not built:** a thread needs privileges to leave that class, so a flood or a busy neighbour would starve a tile amid its fold |
| The same at niceness 10 to 15 | About half of that in the nodes, and nothing for clients |
| [Two cache misses in place of three](../experiments/time/quicker-numbering.patch) for ids of one length, and a hash with no loop | 70 to 60 ns a row in one pair of runs, and a loss in the next. At best 0.5% of a node |
| 160 writes in flight for the preload, not 48 | 2.3 million rows a second, not 2.7. Refused writes came again, and their repeats were sought in files |
| Letting the kernel count the use of parts' sensors (`MADV_NORMAL`) | One node of three had it, and no fewer faults while joins ran |

My first reading of the scheduler's trial was that nothing helped and the default was best. `bench` prints a period 10 s after its end, so every label was off by one.

## Half an hour

**4 x was carried for 30 minutes, but not held.** These are single runs of 24265192 on the older EPYCs, with [three savings that were later taken back](thirty-machines-at-24-times.md#taken-back). The hosts were picked for taking little CPU time.
The command was `bench --url "$URLS" --retention 1230s --scale 4 --warm-up 0 --phases 10s,50s,30m`, with 19 minutes or more preloaded.

| | 4 x | 3.5 x | the limit |
| --- | --- | --- | --- |
| minutes held, of 30 | 2 | 18 | |
| a query: typical; slowest 1%; slowest 0.1%, in ms | 14; 157; 631 | 10.6; 72; 237 | 4, [as counted before](where-the-time-goes.md) |
| queries refused | 5,304 of 14.4 million, all but 32 in one minute | none of 12.6 million | |
| a write: typical; slowest 1% | 57; 264 | 45; 146 | 10 |
| cores, of 12 | 9.1 | 8.0 | 1.0 at 4 x |
| answers checked | 132, all exact | 157: one within bounds, the others exact | |

| a node's threads at 4 x | running | waiting for a core |
| --- | --- | --- |
| searches | 0.80 | 1.15 |
| folding | 0.52 | 0.35 |
| clients' sockets | 0.47 | 0.80 |
| batching and applying | 0.37 | 0.48 |
| the main loop | 0.26 | 0.30 |
| checkpoints and stubs | 0.22 | 0.46 |
| the collector | 0.14 | |

A node read 22 MB/s and wrote 89. **What stands in the way is the wait for a core,** with three of four busy. The minutes' p99 follows a search's cost: 43 ms at 417 µs, and over 120 in twelve minutes above 600.
The slowest queries were those of large boxes, which wait for the most tiles: a p99 of 408 for a region, and 137 for a street. One host took over 0.15 cores in 24 of 175 periods, and each node had one full collection. The minute of refusals was not traced.

On the quiet machine, d21ca36c held 4 x in each of five minutes, as the store grew from 10.5 minutes to 15.5. The p99 was 27 to 38 ms on 7.3 to 8.1 cores, and 71 in the cold first 10 s. The 30 checked answers were exact.
That too is one run, with those savings or some of them. It never reached its retention, and the last minute's acknowledgements had a p99 of 189 ms.

**A node that was away for 17 s at 3.5 x had not recovered two minutes later.** It had to copy tiles again, and its disk of 24 GB had no room for the copies beside the old files.
Meanwhile the cluster refused a quarter of all queries, most of them at that node, and 51 to 84% were good. The feed was whole again 30 s after the node's start. Two nodes cannot carry 3.5 x, so the refusals are to be expected, but the stall is not: **a disk that is over half full can keep a returning node from catching up.**

## The release, on busy hosts

These are single runs of 97d2c4e3, with the same command, side by side on EPYCs of family 25. They began with 15 and 18 minutes stored. **Neither was held, and both were worse than the runs above.**
The hosts were calm when they were picked, and then took 0.1 to 1.6 of each node's four cores. That probably is the difference, but the two builds did not run on the same machines.

| | 4 x | 3 x |
| --- | --- | --- |
| minutes held, of 30 | 2 | 2 |
| a query's median; the median minute's p99, in ms | 20; 240 | 14; 160 |
| queries refused or unanswered | 4.3%, nine tenths of them in three minutes | 0.05%, all in two minutes |
| attempts to write that were refused | 51,800 | 2,700 |
| cores, of 12 | 8.7 | 7.7 |
| taken by the hosts, as a mean for each node | 0.2 to 0.3 | 0.25, 0.3 and **0.8** |
| full collections on a node | 84 to 124, all in those three minutes | none |
| answers checked | 48, all exact | 40, all exact |

At 3 x the first two minutes were held, at a p99 of 49 and 36 ms. One host then began to take 0.7 to 1.0 cores, and the p99 stayed at 116 or more. **So a node that loses a fifth of its cores sets the tail:** every replica applies every row, and the keeper of a tile's older minutes cannot be passed over.

At 4 x the feed stalled in the twelfth minute, for a cause that was not traced. The load machine was late then, and each disk had only 1 GB left. The feed was scrambled as [in the other stall](a-stall-at-four-times.md), and a fifth of the queries were good.
This time the cluster **recovered by itself, after 150 s.** Heads that span the disorder filled the heap meanwhile.

A run at 3.5 x was given up in its preload, since a host took 4.8 of one machine's eight cores. A search's cost and the rest are in [a profile](a-search-on-a-real-node.md) of another run, which also was not held once a host took one to two cores.

**No multiple above 1 x has thus been held in every one of 30 minutes.** The limit is the slowest node's spare cores: 4 x needs about 2.7 of four, and the tail passes 50 ms once under one is idle.

## With one of three dead

This is 71d3e3a0 at 2.5 x, with 19 minutes stored. The leader was killed, and started four minutes later. Of 156 checked answers, 155 were exact and one within bounds.

| minute | the worse of the two other nodes: p99; worst query, in ms | acknowledgements' p99 |
| --- | --- | --- |
| before, on all three | 22; 224 | 115 |
| the four with one dead | 48; 246, then 46; 246, then 33; 134, then 34; 1,040 | 150, 153, 86, 87 |
| its return | 97; 375 | 1,790, with those that went to it |
| the next two, on all three | 46; 154, then 36; 217 | 124, 87 |

The two missed no query. `bench` was not told of the fault, so it went on trying the dead node with 11 to 17 queries a second, and called those minutes not held.
The node had been given up, so it copied 14 GB and was ready after 112 s. Four of its tiles were outrun, and copied twice.

A run at 3 x was spoilt by a host that took up to 4.7 of one machine's eight cores. That node fell behind the buffer in the preload. **Its copies were outrun again and again for six minutes,** until the run was ended, while the other two served at a p99 of 100 to 300 ms.

## Questions for separate machines, written before the runs

One machine cannot give three nodes 16 GiB and 23 GB of disk each while other work goes on beside them. The smallest cluster is three servers, and eight cores of load.

- With 19 minutes stored under a retention, which bins are read from files, by whom, and why were they not in memory? What fills the page cache?
- With 19 minutes of 2.5 x stored, is the load held when one of three machines dies, and when it comes back?
- Is 4 x held for 30 minutes under a retention? If it is marginal on these machines, is 3.5 x, and how does a node return at that load?
- Which multiple does the release hold for 30 minutes: 3, 3.5 or 4? One cluster of three each, side by side. And on a fourth, does long work that [offers its core](offering-the-core.md) shorten the slowest queries?
