# Coming back under load

## The problem

A rolling restart that waited only for `/readyz` refused queries, and answered in seconds. After a power loss, queries failed for a minute.
An emptied node took two minutes. [The first guess](short-of-cores.md) was that `/readyz` should wait for the hot index.

All runs are on three machines of four cores and 16 GiB, at Kestrel's load, with a retention of 20 minutes: 480 million readings, 7.2 GB a node.
The tunnel between the machines takes about a core of each, and **the same build varied twofold** from one quarter of an hour to the next.
One `bench --url $URLS --queries 2000 --timeline 2s --drill outside,outside,...` ran throughout, and each node's CPU was sampled by thread every second.
Of its 647 checked answers, 631 were exact, 16 within bounds, and none wrong.

## Where a restart's time went

| seconds | step | what bounds it |
| --- | --- | --- |
| 1.5 | the launcher and the JVM | touching the heap |
| 12 | the stand-in | the compiler, which got 1.3 of the 4 cores |
| 1 to 2.5 | reading the buffer, and joining | waits; the longer with an election |
| 4 to 9 | catching up | CPU. Each second away is half a second more |
| | **ready** | |
| 8 | reading 3.3 GB of segments | the hot index had pushed them out of the page cache |
| 25 | searches of 8 ms, and then 2 | the compiler. It needs about 50 CPU seconds in all, and the stand-in had given it 16 |
| 180 to 240 | rebuilding the index, until searches take 0.2 ms for 0.8 | one thread |

So the index was the wrong thing to wait for. Two nodes carry this load without one, once their files are in memory and their code is compiled. And the
stand-in had compiled the vector loops, but hardly any of the methods above them.

## A rolling restart

A node now **rehearses**: it repeats its peers' live searches on its own replicas, until half of them would fit in a third of its cores. That reads the right
files, compiles the right code, and starts the rebuild. It needs no rule for a node without an index, for a pair or for a power loss: a peer that is not
ready, or is shedding, shows no searches. It waits for the index when that is what it lacks, as one slowed machine did for 70 s.

| each row is one restart of all three | ready after, s | worst p99 of 2 s, ms | writes sent again |
| --- | --- | --- | --- |
| before | 21 to 24 | 2,510 | 1,662 |
| rehearsal after 12 s of stand-in, on two nodes | 45, 35 | 990 | not counted apart |
| after none | 32, 18, 25 | 1,910 | 285 |
| after 5 s, with a third compiler thread | 23, 32, 19 | 1,000 | 172 |
| after 5 s, and the compiler put last on the second and third | 24, 19, 26 | 815 on the first, and 254 | 1 |
| joining beside the stand-in, while the machines were slow | 27, 32, 83 | 1,650 | 133 |
| **what ships** | 26, 19, 28 | 2,160 | 1 |
| **the same** | 18, 27, 25 | 238 | 2 |

No query was missed in any of them. A write is sent again after 2 s without a reply, or when its node stops.

**The compiler outranked the queries.** Their loops run at nice 5, so two compiler threads took 1.2 cores of a node that had none to spare. They go to nice 10
once the rehearsal is passed. That cannot be undone, so a node that has shown nothing keeps them at 0: under a bulk load it would stay cold.

While the stand-in runs, the node reads its newest files. That took the wait for the disk out of the rehearsal, and was not timed by itself.

## A power loss

Each node was killed, lost its page cache, and started 3 s later; its unsynced writes were not dropped. The figures are the seconds from the kill until the last failure. The clients
keep every write, and the 429s of that backlog count as failures.

| | queries | writes |
| --- | --- | --- |
| before | 62 | 50 |
| before, with 4 s of stand-in and four compiler threads | 86 | 89 |
| the newest files read first, and 12 s of stand-in | 41 | 36 |
| the same with 5 s | 38, 61, 44 | 30, 43, 33 |
| with no stand-in | 64 | 47 |
| 5 s, with less inlining | 42 | 27 |
| 5 s, with the compiler put last after 17 s | 39 | 30 |
| **5 s, and 48 queries a core until ready: what ships** | 27, about 54, 38 | 23, about 43, 31 |
| the same with 16 a core | 32 | 24 |
| the same with 48, and a bound on rows too | 35 | 28 |
| the same with 48, joining beside the stand-in | about 50, 46 | about 36, 32 |

The figures with "about" are from the timeline, in the slow quarter of an hour. In two of the three runs of what ships the first answers came 11 to 13 s after the start.

**Queries waited until their clients had gone.** Each client had 512 connections, the node took them all as a burst, and the rest queued in the client.
So 11,000 to 51,000 got no reply in 6 s, and each of those closed its connection. With the bound it was 9,000, most of them while no node was up.

**The floor is CPU, and it is over 15 s here.** A node has 3 cores beside the tunnel. The feed and the queries take 1.5 of them without an index. So 1.5 are
left for about 25 CPU seconds of compiling that cannot wait, and for the 15 that the replay and the clients' backlog cost: 27 s, or less by what
is done before the load is let in, which gives about 20.

**The ahead-of-time cache** was not tried again. It [holds no profiles](one-warm-up.md#the-ahead-of-time-cache) beside an incubator module, and profiles would save
the time to gather them, but not the compiler's own work, which is the bound.

## An emptied node

| | ready after, s | |
| --- | --- | --- |
| warming up while it copies | 134 | 6.7 of 7.4 GB came from one peer, mostly at 42 MB/s |
| the same with a pace of 500 MiB/s | 70 | both peers happened to send |
| **each tile from the peer that is sending the fewest** | 81 | 120 MB/s from the two together, and 12 s for the last tile alone |

A connection through the tunnel carries 40 to 150 MB/s, and the pace allows 200, at which the copy alone takes 36 s. The target's 46 s was for 5.2 GB, since
0.3.1's young segments were a quarter smaller.

## What is left

- **A plain restart takes 18 to 28 s under load**, where 0.3.1 said that it was ready after 6 to 11, and then needed two minutes. A node has caught up after 11 to 13.
  The rest is the compiler.
- **An emptied node takes 81 s.** Copying is 75 of them, bound by two connections through the tunnel. It was not timed on a plain network.
- **The HTTP path is still cold when a node becomes ready.** Five seconds of stand-in are only 2,000 queries, so the first seconds can have answers of 2 s.
- **The reading of files may starve the stand-in**, which syncs to the same disk. With a cold page cache it served 600 to 3,100 queries.
- **Compiling needs 50 CPU seconds.** Less inlining halves that, but is [not shown to be safe](one-warm-up.md#less-inlining) for the peak.
- **The rehearsal repeats only small searches**, so large queries and heat maps are still cold.
