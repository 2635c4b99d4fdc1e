# A gateway first

## The problem

On 18 machines, a restarted node of 0.5.1 gave 503 for 45 s, to 71,269 queries, though each tile had two other replicas. It took no request until it had caught up and rehearsed, and then only 48 queries for each core.
Those rules were made for a power loss, where no other replica is better, and were applied to every start.

The targets were a gateway 6 s after the launch and a ready node after 25, at 3 x; and failures for 12 s at most after a power loss at 1 x. **The first is about met, and the others are missed.**

## The rules

| a started node | from when |
| --- | --- |
| takes writes and queries | it has had a fresh cut, and some voter has said that it is ready. If none has, once its own tiles are level, or after 40 s (`node.GatewayOpening`) |
| searches a tile itself | it is ready. Before that, only if the tile is level, and no ready replica has a wait under 30 ms (`ReplicaChooser.leavesToOthers`) |
| is asked by others | the same as before: last, until its answer to a probe says that it has been ready |
| accepts `Gridfold-If-Ready` | it is ready; or it has caught up while no voter was ready. Otherwise all nodes would decline through their warm-up |
| begins its warm-up | it takes requests, or after 10 s |

No promise rests on any of these. A query still needs a fresh cut, and a replica still answers only at a cut that it has reached. `EarlyClients` and the cap are gone.

## What each step gained

The simulation's power loss, in seconds from the launch until the last failure:

| | seeds | queries | writes |
| --- | --- | --- | --- |
| 08a80a8b | 2 | 19.4, 22.5 | 19.8, 20.8 |
| take requests from the first fresh cut | 3 | 20.8 to 33.2 | 28.1 to 34.1 |
| but not while no replica could serve them, and with writes paced by the queries' wait on an unready node too | 4 | 19.0 to 23.7 | 13.9 to 21.8 |
| what ships, which also has the new warm-up and the one throttle for writes | 1 | 15.5 | 25.0 |

**The first design made a power loss worse.** Every query went round three replicas that lacked its cut, again and again, and every write was parsed and then timed out. Messages took 0.9 cores in place of 0.15, and tasks 1.1 in place of 0.5.
Catching up runs at nice 10, so it got what was left. So the old refusal was right for that case, and only its condition was wrong.

A lone node on four busy cores, with the feed of 1 x and a third of its queries, stands in for one of three after a power loss. Single runs, in seconds after the launch:

| | stored | caught up | first answer |
| --- | --- | --- | --- |
| requests from the first fresh cut | 3 minutes | 17.7 | 12.6, and then few |
| requests only once it has caught up | 1 minute | 11.1 | 11.6 |
| and the warm-up only after that | 1 minute | 8.9 | 9.4 |

## On a quiet machine

`experiments/coming-back/run.sh` on 8c6ac573, three times, on 32 cores of an EPYC. Nodes had four cores, 13g and a start cache. **Both clusters shared one disk, and the one at 3 x had only about a minute stored.**
Clients used the returning node from the moment that it listened. 08a80a8b did not end the same script within 170 s in any of its three runs and left no figures, so **there is no baseline.** The generator was late in many phases.

| at 3 x | | | |
| --- | --- | --- | --- |
| 20 s after a kill: the others' p99.9 and worst, ms | 127/188 | 189/244 | 173/214 |
| after the launch it listens, s | 1.4 | 1.3 | 1.2 |
| has joined | 3.7 | 3.7 | 3.4 |
| **answers** | **6.5** | **5.6** | **4.8** |
| has caught up, and **is ready** | **36.9** | **52.1** | **37.3** |
| 503s in the first 35 s | 5,346 | 6,159 | 5,303 |
| good, of all three nodes' queries then | 72% | 57% | 72% |
| their p99, ms | 1,560 | 1,970 | 836 |
| another is then paused for 8 s: queries refused | 0 | 0 | 0 |
| their p99.9, ms | 391 | 590 | 909 |
| attempts to write that were refused | 2,710 | 4,970 | 3,066 |
| it resumes: p99.9, ms | 97 | 422 | 192 |

The 503s are as many as the returning node's share for 2.7 to 3.1 s, which is about the time from listening to answering. The script kept no figures for each node in that phase, so the others' tail is not known.
The pause began before the first node had caught up, so it was a second fault, and says little of a pause alone.

| after a power loss at 1 x, with six minutes stored and a cold page cache | | | |
| --- | --- | --- | --- |
| one of the nodes has joined, s | 4.3 | 4.8 | 4.6 |
| has caught up | 13.2 | 12.3 | 16.0 |
| 503s from 12 to 25 s | 2,384 | 2,234 | 6,818 |
| queries' p99 from 25 to 40 s, ms; none was missed | 92 | 155 | 144 |
| the clients' backlog of writes is gone, s | 30 | not by 40 | 38 |

Of 362 checked answers, 341 were exact and 21 within bounds. In these runs a node also waited until it had synced its buffer again. It now waits only for its tiles, which has not been timed.

## Where the seconds go

| before the first answer, on a busy machine | s |
| --- | --- |
| the launcher's two small JVMs, and the start cache's checksum | 0.6 |
| the JVM, until it listens | 1 |
| reading the ledger's log and applying it, in cold code | 0.75 |
| scanning a small buffer | 0.5 |
| registering, the folder's check and the first round | 1.5 to 2 |

While it catches up at 3 x, the node's four cores are full:

| cores | |
| --- | --- |
| 0.6 to 1.0 | C2 |
| 1.0 to 1.2 | sockets and loops: its clients, its share of the buffer, and the warm-up |
| 0.3 to 0.4 | the collector |
| 0.3 to 0.5 | applying, all at the feed's priority, since it hardly ever reaches twice the feed's pace |
| 0.3 to 1.0 | folding |
| 0.2 to 0.8 | checkpoints and loading slabs |

**The roofline.** A row costs about 0.4 µs in warm code, so the feed of 3 x takes 0.5 cores. After 20 s away, 4 s of starting and a checkpoint that is about 12 s old, 43 million rows are owed: 17 CPU seconds, and 10 more until the 25th second.
Compiling needs 33. That is 60 of the 84 CPU seconds between joining and the target, so it can be met, but not beside the 1.5 cores that clients, the warm-up and the collector took here, nor with rows that are dearer while cold.
**Being a gateway delays being ready.** Catching up gains only by what it has beyond the feed's pace, so each core that is taken from it counts twice.

After a power loss the replay is only about 5 CPU seconds. The rest is cold code, a cold disk, and refusing the clients' retries, which took 0.7 cores on the lone node.

## A gateway's work for tiles elsewhere

The guess was that scattering is dear. In a profile of a node that passed on all of 2,500 queries a second, it took about 14 µs of the main loop for each, messages included. HTTP took 37. So nothing was done to make it cheaper.
Offered four to five times what its two replicas could answer, that gateway still had 3,300 good answers a second, where a ramp was level at 2,470. The replicas' gates bound it. Later runs of one build gave from 1,930 to 3,020, so that rig could not judge a change.

In the simulation, nine nodes of one core do collapse, since messages fill the main loops before searches fill a gate. Its messages are dearer than the profile's. They answer 15,000 queries a second. One seed each:

| offered | | answered a second | their p50, ms | writes that failed in 2 s |
| --- | --- | --- | --- | --- |
| 22,000 | as it is | 8,754 | 620 | 2 |
| | one more read for each answer, after a refusal | 11,604 | 453 | 2 |
| | a door at the gateway | 9,816 | 369 | 0 |
| 28,000 | as it is | 11,380 | 2,250 | 22 |
| | one more read for each answer | 11,195 | 1,533 | 5 |
| | a door | 7,281 | 2,094 | 32 |
| 40,000 | as it is | 6,940 | 3,156 | 117 |
| | one more read for each answer | 20,681 | 3,083 | 151 |
| | a door | 10,866 | 6,611 | 191 |

The door's runs were measured after 6 s of the flood, and the others' after 4. **Neither is a cure, so both stay in [experiments](../experiments/coming-back/README.md),** and `FloodedGatewaysTest` is expected to fail.
The likely reason is that the long line is at the busiest replicas' main loops. They refuse nothing that they have not read yet, and a gateway's own loop does not show it.

## What to try next

1. **Bound each gateway's open reads to a replica by their reply times,** not by its refusals.
2. **Hold the warm-up, checkpoints and the loading of slabs until the tiles are level.** At 3 x they take up to a core, where the catching up has about one.
3. **After a power loss, replay each tile's keeper first,** so that every tile has one level replica after a third of the work.
4. Time a return without early clients, a pause alone, a rolling restart and each fault at 1 x, with 19 minutes stored. None of those was run.
