# Where the time goes at four times the load

The main job at full size: 1.6 million rows and 8,000 queries a second on three machines, each with four cores and 16 GiB, and 14 to 21 minutes stored.
The machines are virtual EPYCs with a round trip of 2 ms. Each had four more cores, which carried its network's tunnel and sped up the preload, and a ballast took the rest of its memory.
Their hosts took up to 40% of one machine's cores for minutes. **Every figure is from a single run.**

    gridfold node --memory 13g --cores 0-3 ...        # on each, under a ballast
    gridfold bench --url ... --retention 21m --scale 4 --preload 8m --warm-up 0 --phases 10s,5s,45s,3m,3m,3m,3m --timeline 10s --check 3
    experiments/time/sample 10 PID                    # the kernel's own account, by core and by thread

## The table

This is bb953a2e, with no change of layer (`--set tile-max-rows=2000000000`). All 88 checked answers were exact.

| | a calm minute, 15 minutes stored | while slabs are joined | the last four minutes, under the retention | the limit, and how it is counted |
| --- | --- | --- | --- | --- |
| cores, of 12 | 7.0 | 9.0 | 9.5 | **1.0:** 350 ns a row over three copies and 55 µs a query, by bare loops |
| a query: typical; slowest 1%, in ms | 7.7; 26 | 13; 45 to 52 | 14; 377 | 4: one round trip from the client, and one for a fresh cut |
| a write: the same | 36; 67 | 52; 92 to 109 | 54; 124 | 10: three round trips and two syncs |
| written to a node's disk, MB/s | 89 | 163 | 130 | 70: the log's 35 bytes a row, and 9 in the store |
| read from it | 15 | 64 | 91 | 0 |
| **a node's four cores, as the mean of three** | | | | |
| computing, in the program and the kernel | 2.35 | 2.94 | 3.11 | |
| of which calls on sockets; on files | 0.2; 0.16 | | | |
| the network's interrupts | 0.07 | 0.08 | 0.08 | |
| idle while a thread waits for the disk | 0.05 | 0.11 | 0.12 | |
| idle | 1.42 | 0.70 | 0.57 | |
| taken by the host | 0.05 | 0.14 | 0.10 | |
| **its threads: running / waiting for a core / for the disk** | | | | |
| small searches | 0.68 / 0.62 / 0 | 0.73 / 1.20 / 0.01 | 0.78 / 1.45 / 0.05 | |
| searches that ran past 5 ms, nearly all in files | 0 | 0.06 / 0.09 / 0.02 | 0.23 / 0.51 / 0.10 | |
| clients' sockets, with parsing | 0.39 / 0.54 / 0 | 0.42 / 0.85 / 0 | 0.42 / 0.90 / 0 | |
| folding | 0.38 / 0.24 / 0 | 0.40 / 0.39 / 0 | 0.40 / 0.47 / 0 | |
| batching and applying | 0.28 / 0.25 / 0.01 | 0.31 / 0.46 / 0.06 | 0.31 / 0.52 / 0.05 | |
| the main loop | 0.25 / 0.18 / 0 | 0.26 / 0.31 / 0 | 0.26 / 0.34 / 0 | |
| checkpoints, joins and trims | 0.13 / 0.14 / 0.02 | 0.49 / 0.50 / 0.11 | 0.43 / 0.71 / 0.10 | |
| logs, Raft, peers' bulk and the collector | 0.22 | 0.28 | 0.29 | |

The share of sockets and files is from a profile of another minute. In that minute a fresh cut took 3 ms and its slowest 1% 15, a tile's search 0.2 and 3 to 7.5, and a log's sync 2 and 10 to 20. Those are the upper bounds of a histogram's buckets.

A service has few phases that end. With three machines, 90% of them are the last one.

| phase | half had finished | the last had | why the last was last |
| --- | --- | --- | --- |
| warming up | 19 s | 21 s | not traced |
| the preload of 1,350 million rows, on eight cores each | 367 s | the same | every row waits for two of three. It ran at 3.7 million a second, with 1.4 to 2.8 of eight cores idle |
| the first queries | held from the first 10 s | | |

**Why the slowest 1% were slow.** In a calm minute they waited for a core: a search waits about as long as it runs, behind bursts of folding. In the bad minutes one of three things happened.

| cause | evidence | what was done |
| --- | --- | --- |
| a slower machine | With 1.2 to 1.7 of one machine's cores taken by its host, p99 was 160 to 950 ms, and 24,600 queries got 429. The feed stayed whole, and the load was held again 20 s after | nothing: 4 x leaves no room for that |
| reads sent to a replica's files | see below | fixed |
| a change of layer, in an earlier run | All twelve tiles began anew at once. Their fronts did not fit the heap beside the old ones, so 15% of the rows became side rows, and the cluster collapsed for 60 s. The new tiles also had other keepers, so a query took 3 searches in place of 1.4 | full tiles now go on one at a time, with the same ranks |

The machines are mostly busy, at seven times the limit, and the profile is flat: no method has over 5%. So each needs less to do, and no single change will give that.

## What each change gains

### Numbering sensors

In the preload, `Sensors.number` took **25%** of a node's CPU. It guessed that sensors come again in the same order, which `bench` no longer grants. A wrong guess costs two more cache misses, and the look-up fetched only the first byte of an id ahead.
It now makes no guess, and fetches both ends. `SensorsBenchmark` has twelve tables of 700,000:

| ns a row, on a busy machine | in one order | shuffled |
| --- | --- | --- |
| guessing | 17 to 36 | 206 to 263 |
| **no guess** | 55 to 67 | **111 to 122** |
| the same in batches of 64 or 128, not 512 | 73 to 79 | 94 to 150 |

In a node it fell to 9% of a preload, and 4 to 7% of the main job. A fleet that does keep its order loses 35 ns a row.
Ids inside the slots would leave one miss of three, but need 55 bytes a sensor in place of 37, and the fronts' heap is already full at 4 x. Not built.

### A warm replica that is just behind

At 4 x only a tile's keeper has all 19 minutes in memory. One that was 15 ms behind, as after a page fault or a collection, said so. Its share then went to a replica that had to read files, and so did all that tile's shares for the next 250 ms.
Those reads pushed out the pages that applying needs, which put more replicas behind. A share now waits 80 ms for a warm replica that is behind, and a refusal no longer costs that replica its later reads.

A second run (0f94042a) had both this and tiles that go on one at a time, with `tile-max-rows` at 140 million so that all twelve did. Searches that ran past 5 ms took under 0.05 cores a node in most periods of 10 s, against 0.1 to 0.45.
The changes of tile passed unnoticed, apart from closed tiles that were halved for their late rows, which has since been fixed. Of its 40 periods of 10 s, 21 had a p99 within 50 ms and 33 within 100. It was ended before its check of the answers, since the disks were nearly full.

### The hot index's heap

In that run one node dropped **half of its pool** within 20 s, and did not load it again for 30. 2,700 queries got 429. The pool had room, so it was the heap's share: fronts may take seven eighths of it, and slabs are dropped until the rest fits.
By arithmetic the fronts take about 790 MiB at 4 x and the slabs 250 to 300, of 1,090. That node's checkpoints were slow, which keeps ended slabs' tables of sensors longer. The whole heap had 2.0 of 3.9 GB alive.
A large node's index now has 1,365 MiB, at the cost of a seventh of the other shares. **That cause is reasoned, and my arithmetic was too high:** a later run had 730 to 765 MiB while it was level, and up to 1,050 once its feed was out of order. Dropping gigabytes to free megabytes remains possible, and the new gauge `hot_heap_bytes` would show it.

### The gate's line in overload

These are three alternate runs each on one quiet machine, with boxes three times as wide, the feed of 4 x and under three minutes stored. The host took more from the shorter line's runs.

| a line of | good a second, of 48,000 | of 72,000 | a 429's p99 once sent, in ms, at 48,000 |
| --- | --- | --- | --- |
| **40 ms** | 21,600; 25,900; 19,800 | 22,800; 20,700; 12,700 | 185; 189; 203 |
| 15 ms | 24,200; 16,200; 12,100 | 14,500; 9,960; 11,300 | 93; 176; 151 |

The short line lost, probably because it runs dry between rounds. Its patch is [two constants](../experiments/time/short-line.patch). The slow refusals are those that had waited 120 ms in the line, so that is now 80, which has not been timed.
A ramp was level at 11,000 to 13,300 in these runs, on code that was still being compiled. I had hoped to make a refusal cheaper by not parsing it, but a profile showed that its cost is mostly the socket's calls.

## All changes together, against 0.5.1

These are d1057fd7 and 9f9458ca, alternately on one quiet machine, three times each. Each began with an empty cluster, so **under a minute was stored.** Two of 0.5.1's runs were cut off, and some of its lines were lost.

| | 0.5.1 | d1057fd7 |
| --- | --- | --- |
| straight into 3 x: good of 6,000 a second, in the first 10 s | 310; lost; lost | 5,970; 5,970; 5,970 |
| attempts to write that were refused then | 6,300; lost; lost | none |
| p99 from 15 to 20 s; and to 25, in ms | 6,030 wherever it was kept | 48, 52, 51; 17, 12, 14 |
| the feed of 4 x, and a sudden 15,000 wide boxes a second: good in the first 10 s | 0; 120; 0 | 15,000; 14,900; 15,000 |
| then 48,000: good in its second 5 s | 0; 0; 0 | 24,100; 33,300; 32,400 |
| a 429's p99 then, in ms, with the client's queue | none; 4,590; none | **1,460; 881; 303** |
| million rows a second then, of 1.6 | 0.81; 1.26; 0.48 | 1.65; 1.53; 1.51 |

No checked answer was wrong. The refusals miss their 150 ms by far, and more than in the longer runs above. Whether the flood's first seconds or a change causes that is not known.

## Slower machines, and thirty of them

| run | build | result |
| --- | --- | --- |
| three machines about 1.5 times slower, an empty dataset, straight into 4 x | 08a80a8b, with the new numbering | **Collapse.** They store 1.9 million rows a second in order, but stayed at 1.0. Time-outs scrambled the feed, so 30% of its rows became side rows and 8% repeats |
| three such machines, with 18 minutes stored and a retention of 20.5 | d1057fd7 | **No minute was held.** The first missed 68,000 queries or more, and the next three had p99 129, 660 and 1,540 ms on 8 to 10 cores. Searches still reached the files. From the fourth minute the disks of 24 GB were all but full, and from the fifth the feed collapsed and did not recover. A row took 11.1 bytes. No answer was checked |
| 30 machines of four cores, an empty cluster, straight into the feed of 24 x | 1b7c0bd8 | **Collapse,** at about half of the feed, for the three minutes that it ran |
| the same, with a ramp from 4 x to 24 x in two minutes | 1b7c0bd8 | Nothing was refused up to 21.5 x, at a p99 of 80 to 150 ms, on 43 cores and 34 tiles. Then ten tiles were divided in one entry, and it **collapsed** for good. A busy node's gateway acknowledged 15,000 rows a second while its stores took 100,000 repeats |
| the empty cluster again, with one controller for writes and 60 first tiles | 4dfd5f27, nearly | It stored the whole feed for a minute, but never the backlog of its first seconds. Then the whole layer was placed anew, twice, and it sank to two thirds |
| a ramp again, by way of two minutes at 18 x | the same | At 18 x, p99 was 80 to 290 ms on 36 to 43 cores, with no query and about 120 attempts to write refused. A layer that was placed anew then cost 10 cores for good. No query was missed up to 23.5 x, at p99 300. There the machines were full, and the stored rows **decayed** from 9.4 to 3 million a second |

**What stands in the way of 24 x.** The machines have about 85 cores left after their tunnels and hosts, and the slowest has under 2. Past that limit, the refusals keep the collapse going: `bench` resends at once, so 90,000 bodies of 70 KB were refused each second.
The stores then used 0.1 cores a node, and the clients' sockets 0.6. The load machines' own tunnels were at 87% of a core. None of these four runs reached its check of the answers.
The last two had a kernel that boxed a vector, which made some edges three to ten times as dear, so they understate the queries. Misplaced tiles have since come to move a tenth at a time, and refusals to be held for longer. Neither had run there; [later runs](thirty-machines-at-24-times.md) have both, and the table for thirty.

On the thirty, figures of clients are those of one load machine, times six. The network's tunnel takes about one of each machine's four cores.

## Questions for separate machines, written before the runs

One machine cannot give three nodes 16 GiB and a disk each while other work goes on beside them.

| question | smallest cluster |
| --- | --- |
| With 19 minutes of 4 x stored and a page cache of 3 GiB, how much of a node's time is computing, sending, the disk and waiting? What makes the slowest 1% slow? | three servers, and eight cores of load |
| The first answer was spoilt by hosts that took up to half of two machines. With no change of layer, does the pool hold what 19 minutes of queries need, or do searches reach the files? | the same |
| What gives way first when 30 machines of four cores start into 24 x, and once ten minutes are stored? One machine carries a sixth of that | 30 servers, and 48 cores of load |
| With reads kept on warm replicas, and full tiles that go on one at a time, is 4 x held through a change of tiles and a retention's trims? | three servers, and eight cores of load |
| With one controller for writes, and tiles that divide a few at a time, do the thirty still collapse? | 30 servers, and 48 cores of load |
| With the larger heap and the one controller for writes, is 4 x held, and how full is that heap? | three servers, and eight cores of load |
