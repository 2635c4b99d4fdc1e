# Cores in the simulation

## The problem

Eight scripts of known issues show failures under load, and CI ran none: each needs 16 to 20 quiet cores for minutes. Their results also vary too much to decide anything.
Six runs of [the outage after a flood](bugs/outage-after-a-flood.md), of several builds and sizes, missed from no query to 45,415. So each failed run left one more rule behind, and there are now [67](the-overload-rules-counted.md).
The simulation could not help, since its work took no time and the scheduler never ran in it.

## What was built

- **The policy is written once.** `SharePolicy` has the pools, priorities and weights, `CoreShare` the pauses, and `SearchQueues` the client loops' turns. They take a clock, and real and fake threads both follow them. `EarlyClients` moved into the server for the same reason. No rule changed.
- **The store counts its work** in eight units, `env.Work`. A real node pays one look at a thread-local for each batch of rows or part searched. That was not timed.
- **A machine shares its cores as a fluid,** by the kernel's weights for niceness. A task runs at once, and its messages leave when its thread has paid for the work before them.
- **Folding and building stop halfway,** on a real thread that never runs beside the world's. Otherwise a seal would free its tails, and a fold would cheapen searches, before either was paid for.
- **Rows are scaled down, and queries are not.** The shedder's limits are counts such as 128 and 12,000, and a search is large after 5 ms, so a query that stood for ten would meet other rules. `Tuning.rowWeight` shrinks only the shares of the heap that hold rows.

With no `Hardware`, 25 seeds had the same fingerprints with and without the changes to the simulator.

| not built | why |
| --- | --- |
| Charging each task the real time that it took | a seed would not replay |
| Pricing messages alone, as the `cost` drill does | it cannot see a broken-up index, which is the cause of the worst collapse |
| A smaller `memory-bytes` for the scaled load | the node would count as small, with other time-outs and far shorter queues of queries |

## The costs

All are in `sim/.../world/Cost.java`. Three studies of 0.4.1 gave most of them: a profile of the write path on three nodes, a comparison of stores on one thread, and profiles of cold starts.
A figure over the whole cluster is divided by three replicas. **Fitted** means chosen to match a measured total, and **guessed** that nothing measured it.

| cost | ns | source |
| --- | --- | --- |
| a wake-up | 19,000 | write path: 0.54 cores for 28,000 a second |
| a sync | 190,000 | write path: 0.38 cores for 2,000 a second |
| its wait | 1,500,000 | guessed, from acknowledgements of 7 ms with two syncs in turn |
| a byte written | 1.1 | write path: 188 ns for a row's 174 bytes |
| a task | 35,000 | fitted. The other fixed costs are 0.68 cores for 14,000 hand-offs a second, or 48 µs, but tasks that stay on their thread count here too |
| a message, at each end | 27,000 | write path: 0.27 cores of sockets and encoding for 5,000 a second |
| a byte sent, at each end | 1.4 | write path: 253 ns of routing, encoding, sockets and slicing for a row's 92 bytes |
| an HTTP request or reply; a client loop's task | 22,000; 3,000 | fitted to the write path's 55 µs for each further query |
| parsing a row | 235 | write path: 181, and 54 of HTTP |
| adding a row | 133 | write path: 226 of tails and 173 of collecting |
| seeking it in a segment | 225 | [three quarters of adding](bugs/outage-after-a-flood.md#cause), where the rest is 75 |
| probing for it there | 475 | [850 in place of 150](floods-of-rows.md#causes) with no filter, less the seeking |
| folding; building | 195; 196 | write path: 584 and 588 |
| scanning a row in no cell | 1.3 | `TailCells` takes it as 1/128 of building, which is 169 on one thread. Rows in the box cost more, which is left out |
| a head or slab searched | 45,000 | fitted: 0.6 cores for 2,000 queries a second, which enter about 6.5 parts each here |
| a segment's slab searched | 45,000 | guessed equal. Ten minutes are about 20 of them, which gives [the three times](the-hot-index.md) that a search cost with no index |
| a missed page; pages in a probe | 600,000; 3 | guessed from [searches of 6 to 19 ms](past-the-index.md) past the index; the 3 is from there |
| a launch; of it compiling | 18 s; 10 s | cold starts: 6.7 s on 2.7 cores, 55% of it in compilers |
| the same on a small node | 6.3 s; 2.1 s | cold starts |
| all compiling | 41 s | cold starts. Its division into seven equal parts is guessed |
| compiling for each second of cold code | 0.8 s | cold starts: compilers took 42% of the CPU |
| cold code: plain; folding and building; searching | 6; 9; 30 times | guessed. With C1's profiling, scalar loops took 5 to 6 times as long, and vector kernels 280 to 3,200 times, but those are a small part of any task |

| beside real nodes | model | real |
| --- | --- | --- |
| bulk load on six cores, rows a second | 2.1 million, with a task at 25 µs | 1.7, as half of what twelve took |
| cores at half of the usual load | 1.6 to 1.9 | 3.6 at the whole |
| the outage alone, at half size | level after 237 s, at p99 184, in one early run | 150 s and 253 at full size |

## The scenarios

These are seeds 1 to 5, just before 14a36b19. Every scenario missed a goal on all five, no control missed one, and no answer was wrong. Times are in ms.

    bin/gridfold sim --drill load --seeds 1..5

| scenario | with its trigger | control | real nodes | the same cause? |
| --- | --- | --- | --- | --- |
| `outage-after-a-flood` | 9,700 to 13,900 queries missed in 30 s; p99 2,900 to 3,400 | no flood: none; p99 173 to 245, for a goal of 1,000 | 11,311 and 17,391 missed at this size | **Yes, but for cold code.** In an earlier sweep, searching segments took 1.0 to 1.6 cores, and seeking repeats 1.0 to 1.2. Slabs were not counted. The flood's own backlog is still being sent too |
| `floods-slow-queries` | p99 1,400 to 2,300; up to 3,084 missed | half of the limit: p99 8 | p99 746, none missed | **Probably.** The cores are full of rows. It needs a faster and longer flood than the script's, and has no outage first |
| `two-floods`: queries at three times capacity, then rows at twice their limit | from 10 to 20 s afterwards, 4,600 to 6,100 queries missed, and 12,000 to 14,400 attempts to write | half of each limit: none; p99 3 | collapses; no figure was at hand | **Not known.** Here the backlog is still coming, and searches have moved to the segments. No live write failed in the flood of queries |
| `feed-outgrows-memory` | nine queries in ten missed; 11 to 30% of the feed stored | memory to spare: none; p99 16 | the feed fell to 65% | **In part, and far worse.** The page cache is crude. With no limit on it, 5,222 and 8,493 queries were still missed, for want of cores |
| `slow-after-power-loss` | queries fail for 27 to 30 s, and writes for 16 to 17 | warm code: under 2.2 s | 17 to 25 s, and 26 to 27 | **Yes, by construction:** the launch and cold code are inputs. The order of the two is reversed |
| `slow-to-return` | ready after 22 to 25 s, for a goal of 8; the worst query 38 | warm code and no warm-up: under 3 s | 15 to 17 s at this size; the worst query 404 at full size | **Only the wait.** The slow answers, for which the script fails, **were not reproduced**, and an emptied node was not tried |
| `one-fault-under-load` | the worst query 633 to 688 | no fault: 30 to 59 | 212 to 655 | **No, or only in part.** It needs pauses of 20 s in place of 5, twice the feed and three times the queries. Client loops at nice 0 cured real nodes, but here still gave 631 and 661. With pauses of 10 s at 2.5 times the feed, they gave 277 to 381 in place of 335 to 840 |
| `many-cold-nodes` | in 20 s, 2,700 to 6,600 attempts to write and 540 to 980 queries failed | warm code: none; p99 14 | in 40 s, 3,500 to 32,000, and 21 to 129 | **Yes, by construction.** Queries suffer more than they really do |
| `new-tiles-on-small-nodes` | p99 613 to 1,820; 800 to 34,000 attempts to write failed | no tile gets full: none; p99 20 | queries took up to 2,500, and 11 attempts failed | **Not known,** as the real one was never traced. Here it also failed with all busy code compiled, at p99 504 to 1,952, so cold code is not the whole cause. It has 40 nodes, and not 80 |

Two things that it showed are not yet traced. When the leader was killed after those pauses, up to 306 attempts at live writes failed. And at three times the usual load, with pauses of 5 s,
thousands failed in two seeds of three, while no query was missed. That is the wrong order of goals; `FeedPace` is the first suspect.

`CollapsesTest` took 138 and 143 s on three cores. An earlier form of its 18 runs took 55 s side by side, on a busy machine.

## What failed, and wrong guesses

- **A write's 2 s began while it waited for a connection.** In a flood each attempt then got one just before its time ended, was stored and was sent again, for ever. That was the model's client, and the benchmark's allows 10 s for a connection. The first sweep took seven minutes because of it.
- **Cold code gained the same factor with each second of compiling.** A restarted node needed 64 s to be ready. The busiest methods are compiled first, so the exponent is now the square of what is left: 44 s, with half the history. That shape is fitted.
- **Restarts at half size.** Compiling does not shrink with the load. At the measured size, three nodes on eight cores at 0.6 of the load, the 44 s became 23.
- **A flood of 2.4 million rows a second for 30 s** gave a p99 of only 300 ms, and 3.2 million 288 to 454. The model stores about 1.7 million under a flood on six cores, where real nodes stored that on twelve. So its limit is taken as 1.6 million, and that flood lasts 45 s.
- **Pauses of 5 s** cost a query 105 ms at the usual load, and 68 at twice. At three times the control failed too. At twice the feed and three times the queries, pauses of 10 s gave 226 to 330 ms, much as real nodes do, but that is too near the goal for a test.
- **The script's own way to new tiles,** a cold preload and 45 s of warm-up, never got out of the cold start: writes still failed after 135 s, with or without new tiles. Real nodes were level after 30 s, so the model is too hard on small cold nodes there. The scenario now compiles at once whatever its first load keeps busy. At the script's load it then used 2.4 cores of eight and nothing failed, so its feed is three times the script's, and its queries four times.
- **Waiting for a flood's whole backlog** took 150 to over 200 fake seconds after the load had stopped. Clients now give up, at the end, the writes that were only ever refused.

## What it cannot show

There is no collector, no limit on bandwidth and no slow neighbour. HTTP is imitated, so the rules that share a node among clients never run. No scenario sends history or regions, fills a disk or empties a node.
A part costs the same whatever the box, so saved boxes and crowds make no difference. Costs were partly fitted to the very failures that they reproduce: the model can compare two rules, but real runs must confirm the winner.
