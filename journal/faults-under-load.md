# Faults under load

## The problem

[A returning node](a-gateway-first.md) was ready after 37 to 52 s at 3 x, for a target of 25, and answers took up to 3 s meanwhile. After a power loss at 1 x, writes got 429 for 30 s.
Those runs had clients at the returning node from its first second, a second fault on top, and no figures for each node. A kill, a pause or a rolling restart had not been timed alone.

## Where it stood

`experiments/coming-back/run.sh` on bd5dd829, on a quiet EPYC: three nodes of four cores and 13g with a start cache, and 16 cores for the generator. **These are single runs, with about a minute stored at 3 x, and five at 1 x.**
The second column holds the warm-up back until the node has caught up, which was the proposed cure.

| a node is away for 20 s at 3 x | as it was | warm-up held |
| --- | --- | --- |
| **clients wait until it is ready:** it answers, has caught up, and is ready after, s | 3.0; 24; 32 | 3.1; 23; 37 |
| the others' p99.9 while it is away; while it returns, ms | 22; 59 | 46; 56 |
| acknowledgements' p99 while it returns | 148 | 340 |
| another is paused for 8 s: the others' worst query | 23 | 34 |
| **clients use it as soon as it answers:** the same three times | 3.7; 48; 48 | 3.4; 33; 53 |
| its own p99; the others' p99.9, ms | 3,190; 322 | 2,610; 811 |
| attempts to write that failed | 1,121 | 684 |

| at 1 x | as it was | warm-up held |
| --- | --- | --- |
| two pauses of 5 s: the others' worst query, ms | 27 | 37 |
| a power loss, with a cold page cache: the last node answers after, s | 10 | 11 |
| the clients' backlog is stored after | 17 | 20 |
| queries' p99 from 25 s on, at the worst node, ms | 14 | 18 |

So most of the trouble belonged to early clients. **Holding the warm-up lost.** Its threads are at nice 15, and took only 0.1 to 0.5 cores while the node was catching up.
The cores are full either way, and the compilers then had too little to do early and too much late.

## The roofline of a return

The returning node's CPU seconds in the first column, with no clients, from its launch until it was ready:

| | CPU s | could it be less? |
| --- | --- | --- |
| applying and folding 77 million rows: about 12 s since the checkpoints, 20 away and 32 since | 36 | 0.47 µs a row, against 0.42 in a warm node |
| C2 and C1 | 32 | [not with JDK 25](ready-means-warm.md#the-start-caches-profiles) |
| the stand-in | 16 | by a half, if it left out the writes that the real feed warms |
| the JVM's start, sockets, the buffer's files and the trial of the vector kernels | 12 | little |
| checkpoints, joins, loads and the scrub | 8 | they can be put off |
| the collector | 7 | by a half |
| the main loop | 4 | little |

That is 115 of the 128 that four cores have in 32 s. With every saving in the last column it is about 96, or 24 s, and 19 minutes of slabs add 8 GB to load, at about 1 GB for each CPU second.
**So 25 s is the floor of this design, and not within reach.** A third of the work is rows that the peers have already folded. Copying their bins would cost 11 bytes a row in place of 0.47 µs,
but each replica draws its own splits and numbers its own sensors, so parts cannot be mixed. That is a new design of the store, and was not built.

`CollapsesTest.aRestartedNodeIsSoonReady` asks for 8 s. The model has 37 s of compiling after the launch, so only a node that is ready before it is warm could pass.
That would have balancers send it clients when it serves them worst, as the figures of early clients show. The test stays expected to fail.

## Why early clients hurt

| cause | how it showed | now |
| --- | --- | --- |
| **The returning node got 75% of all queries,** and kept them once it was ready | Its peers' own queries fell from 470 a second to 175 | Every node names itself to a client that asks for [homes](../docs/api.md#going-to-the-right-node) |
| A third of the batches went to its stream, whose writer was cold and busy | Acknowledgements took 150 to 340 ms at p99, even with no client there | As it was. A patch has gateways pass over a writer that has not been ready |
| Its main loop was one of a dozen runnable threads at nice 0 | It used 0.2 cores with or without 2,000 queries a second to pass on | As it was. A patch gives catching up the feed's priority only below 1.5 times the feed's pace, not 2 |

The first is a fault of 0.5.1 too, in the Java client and in `bench`. A node that lacks some bins tells clients which nodes hold each place, and a client follows that only to nodes whose names it has heard.
On three nodes the others had no advice, so they sent no header and no name. Every place that listed the returning node then went there, for good. The same happened to the first node to be short of memory.

## What each change gains by itself

| change | measured by | before | after |
| --- | --- | --- | --- |
| every node names itself | three real nodes of two cores at 0.7 x, on a busy machine, once each: the others' p99.9, ms | 151 | 64 |
| no batches for a starting writer | the simulation at 3 x, with no early clients: acknowledgements' p99 in the worst second, ms | 206 | 60 |
| a least pace of 1.25 | the same with early clients: the last second with a p99 over 50 ms; caught up after, s | 25; 24 | 18; 30 |
| a least pace of 1 | the same | | 16; 30 |
| a pace of 1.25, and no versions of old cuts | the real nodes again, on a machine that was less busy for the second run: the others' p99.9; ready after | 64; 45 | 37; 32 |

**Only the first ships.** The others are in [experiments](../experiments/coming-back/README.md):

- **The pace** had to be 1.5, since at 1.25 a node beside 16 busy threads is not ready in the 45 s that `BusyCoresTest` allows. It gains nothing without early clients, and the [quiet runs](#against-051) with it caught up later, perhaps for their shared disk.
- **Old versions.** A replica keeps each for two seconds after applying it, which is six seconds of the feed while it catches up. Dropping them sooner did not show in the collector's time.
- **Passing over a starting writer** is worth having. But it changes the draw of streams in every simulated cluster, and `BeatTest`, `SlowTileTest`, `LastCopyTest`, seed 39 of the erasing drill and seeds 32 and 36 of `NamesakeTest` then failed.
  `LastCopyTest` needs a lucky draw. In `NamesakeTest` two members wait for each other's roll call for ever, which was [traced later on another seed](seeds-that-flipped.md#a-ledger-that-waited-in-silence). The others were not.
- **Holding the first scrub** until the node is ready was written, and dropped untimed.

A cold gateway still cannot take a third of 3 x. In the simulation its own clients wait up to 2 s for the first three seconds, at any pace.

## Against 0.5.1

`experiments/coming-back/run.sh LAUNCHER return power` ran 9f9458ca and a build with both patches alternately, three times each, on the quiet machine. **These runs fall short of a benchmark.**
The two clusters shared one disk and had four cores of generator each, which was late in many phases. All six reached their time limit, so **no answer was checked,** and 0.5.1 left its phases' figures only once, at 3 x.
About a minute was stored at 3 x, and five at 1 x. No query at a sound node was refused in any phase that left figures, but for the power loss. Once, 150 attempts to write failed as a paused node resumed at 3 x, and with 0.5.1, 968 while one was dead.

| the others' p99.9/worst, ms | this build | | | 0.5.1 |
| --- | --- | --- | --- | --- |
| 1 x: each node is paused for 4 s; worst only | 31 | 65 | 38 | |
| 1 x: one is killed, and returns; worst only | 53 | 43 | 34 | |
| 3 x: one is paused for 4 s | 173/187 | 168/208 | 131/148 | 303/371 |
| one is dead for 20 s | 66/105 | 244/291 | 193/289 | 864/922 |
| the 36 s from its launch | 44/77 | 42/80 | 50/76 | 305/354 |
| it answers, and is ready after, s | 3.2; 39 | 3.4; 30 | 3.9; 43 | 42; 42 |
| the next is then stopped, and starts again | 65/91 | 97/143 | 94/144 | 1,110/1,170 |

| a power loss at 1 x | | | |
| --- | --- | --- | --- |
| the last node answers after, s | 16 | 13 | 14 |
| the backlog is stored after | 24 | 31 | not by 33 |
| queries' p99 from 25 to 33 s, ms | 100 | 324 | 700 |

So the faults at 1 x are met, and those at 3 x but for one phase and the time to be ready. The power loss is **missed** here, where it was met [alone on the machine](#where-it-stood).
The other cluster was writing and catching up on the same disk. And clients used only two nodes, since the third had not been ready after its kill.

## When memory is short

The guess was that this is the hard case, since a dead keeper's searches would go to files. At 3 x it is not: the pool holds 85% of a node's 19 minutes, so keepers and seconds both have them all.
We shrank that to three nodes of two cores at 0.5 x, with a pool of 260 MB for windows of three minutes, which **every** query reached through. The page cache was not limited, and the machine was busy.
Through a pause, a kill of 20 s and a rolling restart whose second and third stops came before the last node was ready, no query was refused, and the others' worst took 69 ms.

On real machines at 2.5 x with 19 minutes stored, the leader was dead for four minutes, once, on 71d3e3a0. The others' p99 was 21 to 57 ms, and 90 to 105 in a few spans of 5 s.

So a returning node still gets its ranks back at once. Only the others' thirds are dropped for that. At 4 x, where seconds have a part, they would lose three minutes of its tiles for each minute that it takes; that was not run.

## After a power loss

The warm-up began after 10 s even if the node was still replaying. Five nodes of two cores then took 19 to 43 s to catch up, beside their stand-ins. It now waits until the node takes requests, for 40 s at most.

**With full windows the slabs are the limit.** A lone node of four cores stands in for one of three, with the feed of 1 x and a third of its queries. It must load all 3 GB, where each of three first needs only a keeper's third.
With 17 minutes stored its queries failed for 21 s, and the backlog was stored after 41. The one thread that loaded used 0.02 cores: it waited for the disk, and then gave way to the very searches that were slow for want of those slabs.
These are single runs with 15 minutes stored, **on a machine at a load of 50 to 130.** The times are from the launch:

| | loaded by 12 s; by 20 s, GB | all of it after, s | queries missed from 12 to 25 s |
| --- | --- | --- | --- |
| as it was | 0.5; 0.8 | over 38 | 2,833 |
| three loads at once, while half of the pool is free | 0.4; 1.8 | over 30 | 889 |
| **and they do not give way until the node has been ready** | 1.1; 2.5 | 25 | 1,967 |

Both ship, for the bytes. The misses follow the machine's load too much to judge by, and the backlog was stored after 33 or 34 s in all three. So with full windows "held by 25" is still **missed** on this rig, and three nodes have not been timed so.

`CollapsesTest.requestsWorkFifteenSecondsAfterAPowerLoss` stays expected to fail. Its three nodes share eight cores, of which the compilers take three. Queries work after 12 to 15 s, but the backlog of 20 s of writes gets 429 until second 21 or 22.
By second 15 there are 60 CPU seconds. Replaying in cold code takes 25, refusing and other fixed costs 19 and the queries 8, which leaves 8 where the backlog needs 14.

| tried in the simulation, on seed 1 | queries fail until, s | writes |
| --- | --- | --- |
| as it was | 14.2 | 21.1 |
| a least pace of 1.25; of 1 | 15.2; 16.4 | 21.1; 23.0 |
| the compilers work only on code that runs, until the node takes requests | 14.2 | 22.0 |

Replaying each tile's keeper first would open a node after a third of the replay, but leaves the sum as it is. It was not built.

## The scripts of the known issues

They need 20 quiet cores, and **none was run at its size.** Two were tried at 0.5 x on nodes of two cores, while other work shared those cores at a load of 150 to 190.
In `slow-after-power-loss`, queries failed for 71 s and writes for 92, with no wrong answer. That says little, but was not repeated on free cores. `one-fault-under-load` did not end within the 260 s that it was given.
The rows of the known issues rest on the runs above, and those on cold starts were left as they were.
