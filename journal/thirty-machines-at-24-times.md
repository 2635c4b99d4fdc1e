# Thirty machines at 24 times the load

The goal is 9.6 million rows and 48,000 queries a second on 30 machines of four cores, with ten minutes stored, at a p99 of 100 ms through a restart and a lost machine.
[The runs before these](where-the-time-goes.md#slower-machines-and-thirty-of-them) had collapsed. The machines are virtual EPYCs whose speed varies twofold. Their traffic goes through a tunnel that uses their own cores, in packets of up to 60,000 bytes.
Up to twelve more machines of four cores made the load. **Every figure is from a single run.**

## The runs

**The goal is missed.** On these machines the tunnel leaves a node under three cores, and 24 x needs about 3.5 of the four with ten minutes stored. They carry 18 x, but not through a fault. Times are in ms.

    gridfold bench --url ... --scale 24 --preload 0 --self-warm-up 7s --warm-up 600s --duration 180s --retention 21m --drill outside --recovery-time 420s --part I/12 --meet ...

| machines | load, from an empty cluster | build | result |
| --- | --- | --- | --- |
| 30 of four cores | a ramp to 18 x, and then 24 x, with under five minutes stored | bd5dd829 | 18 x: p99 59, none refused. 24 x: 1% of the queries refused in 90 s, with the feed nearly whole. 991 answers exact, 5 within bounds |
| 30 of four cores, warm | 18 x | 4783d254 | In each of ten minutes p99 was 52 to 77, and no query was refused. The one load machine whose timeline was read had 19 attempts to write refused as it began |
| | minutes 11 to 13: six tiles go to other nodes, 20 s later a machine is lost, and 85 s later another restarts | | The feed stayed whole. **p99 187, 332 and 301,** and 3,300 queries refused. The restarted node was ready after 85 s. In all, 312 answers were exact and 8 within bounds |
| 30 of four cores, cold | straight into 20 x | 4783d254 | **Collapse.** Cold code left no core idle, a backlog formed, and the stored rows sank to a tenth. It was ended after five minutes, with no check |
| 18 of four cores, cold | straight into 12 x | 71d3e3a0, with the three changes below | None missed and no write refused. p99 was 460 to 880 in the first 5 s, 200 at 15 s and 75 at 25. In minutes 2 to 10 it was 47, 58, 43, 63, 53, 60, 57, 55 and 79, so it was **not held from 15 s.** 240 answers exact |
| 30 of **five** cores and 16 GiB, each node pinned to four | straight into 24 x | the same | 2,000 queries and 5,400 attempts to write were refused in the first minute. Then p99 90, 84, 69, 72, 120, 99, 76, 85 and 87 |
| | minutes 11 to 15 | | p99 181, 218, 108, 123 and 90. Three nodes refused 4,700 queries in the twelfth, when seven tiles had just gone to other nodes |
| | minutes 16 to 20: the loss of a machine with ten tiles, and 90 s later a restart | | The feed stayed whole, with 369 attempts refused. **1.2% of the queries were refused:** 3,200, 12,100, 39,100, 115,000 and 2,000. The restarted node was ready after 104 s. In all, 575 answers were exact and 1 within bounds |

In the last of these, one load machine had 1.5 of its cores taken by its host, which about doubled the times of its twelfth of the queries.

## Where the time goes

This is the run on five cores, by `experiments/time/sample`.

| | minutes 14 and 15 | minute 19, with two nodes away and the pools full | the limit, and how it is counted |
| --- | --- | --- | --- |
| the nodes' cores, of 120 | 65 | 71 | **6:** 350 ns a row over three copies and 55 µs a query, by bare loops |
| the tunnels' | 35 | 38 | 0, with a network card |
| a query: typical; slowest 1% | 24; 90 to 123 | 43; refused | 4: one round trip from the client, and one for a fresh cut |
| a write: the same | 118; 330 to 457 | 153; 651 | 30: half a gap between cuts, three round trips and two syncs |
| written to a node's disk; read from it, MB/s | 51; 9 | 53; 20 | 42: the log's 35 bytes a row and 9 in the store; 0 |
| **a node's four cores, as a mean** | | | |
| computing, in the program and the kernel, with the tunnel's part of those cores | 2.64 | 3.01 | |
| of which the node's own calls to the kernel | 0.40 | 0.47 | |
| the network's interrupts | 0.16 | 0.17 | |
| idle while a thread waits for the disk | 0.01 | 0.01 | |
| idle | 1.07 | 0.67 | |
| taken by the host | 0.09 | 0.11 | |
| **its threads: running / waiting for a core / for the disk** | | | |
| searches | 0.64 / 1.03 / 0 | 0.74 / 1.95 / 0 | |
| clients' sockets, with parsing | 0.33 / 0.67 / 0 | 0.34 / 0.95 / 0 | |
| folding | 0.30 / 0.31 / 0 | 0.34 / 0.61 / 0 | |
| the main loop | 0.29 / 0.31 / 0 | 0.29 / 0.45 / 0 | |
| slicing and applying | 0.19 / 0.30 / 0 | 0.26 / 0.70 / 0.01 | |
| peers' bulk | 0.14 / 0.18 / 0 | 0.15 / 0.30 / 0 | |
| checkpoints | 0.12 / 0.25 / 0.01 | 0.16 / 0.69 / 0.02 | |
| logs, the collector and compilers | 0.11 / 0.13 / 0.02 | 0.18 / 0.26 / 0.03 | |

| over the 30 machines | half | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| warm after, in s | 24 | 28 | 32 | not traced |
| a gateway's mean time for a query, in minutes 14 and 15 | 21 | 25 | 96 | **A slower machine:** its host took 1.2 cores. The next, at 36, had **more work:** nearly three times the usual searching |

The machines are mostly busy, at eleven times the limit. The tail is one or two machines. Gateways give a slow one's stream fewer batches, but clients still send it their queries, and its tiles stay for minutes.
**From the sixteenth minute, memory ends.** The hot pools reach their 8.7 GB, and a series goes back 19 minutes. In minute 19 most nodes were dropping slabs, and the three that refused most had among the highest rates of that. So the faults and the full pools came together, and their parts are not known.

## The crowd

The run on 18 machines went on into the crowd, with ten minutes stored. The feed stayed whole, but **37% of the queries were refused in the first 75 s, and 25% in the next.** That was down to 17% at the end.

The crowd's tile was divided within 4 s. But each of its 12,000 queries a second also searches the closed tile, whose 122 million rows were on three nodes. Those had one core each for searches, and a search there takes about half a millisecond.
Eight readers came in three waves, after about 45, 90 and 125 s. Each copied 1.6 GB at about 50 MB a second, from nodes that were full, and a tile gets no more readers while some are on their way.

By arithmetic the crowd needs 12 to 15 more cores, with its messages, and the 18 machines had 22 idle. So it could fit, but only if spread over nearly all of them. Copying that takes 20 GB, which cannot be done in 15 s. Cheaper searches of a dense tile are the way, and were not tried.

## A thousand small nodes

They have 512m, 40 to a machine of eight cores.

| load | build | result |
| --- | --- | --- |
| cold and empty, straight into 3 x; and again when warm | bd5dd829 | **Collapse,** both times: about 5% of the queries were good, and half to three quarters of the rows were stored. The two load machines were full of resent bodies. 0.5.1 had held the second |
| 1 x, and a ramp to 3 x, from six load machines with **one connection for writes to each node** | 4783d254 | 3 x had a p99 of 373, and 274 attempts to write refused. The tiles went from 12 to 38 meanwhile |
| then a feed of 6 x, for 70 s | | 75% of the queries were good, and under 0.1% were missed. But only **710,000 rows a second** were stored, where 1.2 million had been |
| then 3 x again, for 70 s | | 62% good and 480,000 rows. The backlog never went |

None of these reached its check of the answers. So queries now survive with a bounded client, where 0.5.1 missed most with an unbounded one, but **the feed still sinks past capacity.**
An answer's searches took 3 ms at 1 x, 6 at 3 x and 18 to 23 in the overload, counting their waits for a core. Probably the throttle then gives the feed's cores to them, and each division makes them dearer. That was not tested.

## What the network costs

A row crosses it 6.7 times: as 70 bytes of CSV, and then as 34 bytes to its stream's writer, to two replicas of the stream, and to 2.7 holders of its tile. That is 265 bytes, or 68 MB out of each node in a second and 85 in.

**My first guess was that those bytes were the cost,** and I had planned a denser encoding of 23 bytes. A fit over 87 samples of machines at 12, 18 and 24 x said otherwise. It is of all the time outside the JVM, and leaves 0.05 cores unexplained:

| for | cores |
| --- | --- |
| a machine that has any traffic | 0.35 |
| each 1,000 packets a second, in or out | **0.05** |
| each 100 MB a second, in or out | under 0.15, and lost in the noise |

A node has 15,500 packets a second at 24 x, so the tunnel takes 1.15 of its four cores. Clients' requests and replies are 6,200 of them, with their acknowledgements. The encoding was not built.

## What was wrong

| seen, on bd5dd829 at 24 x | cause |
| --- | --- |
| A node sent 3,000 to 4,000 messages a second, against 2,050 at 18 x. Acknowledgements took 240 ms, against 96 | A credit's span allowed 90 ms for the tiles and for hearing from them. When cores are short, every message waits for one, and relays add up to a beat. So writers lacked credit with idle tiles, and then asked all 30 nodes directly, 66 times a second |
| Each of the five voters sent 5,600 | A round asked all five once it was 5 ms old, and at this load most rounds are |
| Seven nodes had 0.25 to 0.55 cores idle and refused queries, while others had 1.3 | They held the largest city, or had slow hosts. Its tiles get 4,400 searches a second on a node, against 1,900. Yet every node wrote a thirtieth of the streams |

**Slow machines were not given less.** A node counted as slow only once its tiles fell behind, and then only new tiles avoided it. A machine whose host took 0.9 cores had the same rows and streams as any.

## What each change gains

One run at 23 x changed a [setting](../experiments/thirty/README.md) every 30 s, with windows of 80 s so that searches kept their cost. Each line adds to the one above, unless it says otherwise.
A p99 is the median of the load machines' periods of 10 s, and moves by a third with the hosts. The counts are steadier. The run later collapsed, so no answer of it was checked.

| | queries: p50, p99 | acknowledgements' p50 | a node's messages; packets out | a round, ms | idle cores: mean, least |
| --- | --- | --- | --- | --- | --- |
| before | 32, 258 | 196 | 3,900; 7,600 | 15.3 | 0.79, 0.27 |
| **a longer span for credit** | 33, 315 | 182 | 3,000; 6,800 | 14.9 | 0.83, 0.36 |
| **rounds with the quickest voters, and the others after 15 ms** | 29, 194 | 151 | 2,600; 6,400 | 11.4 | 0.92, 0.38 |
| batches every 13 ms, not 5 | 27, 200 | 156 | 2,500; 6,400 | 12.2 | 0.88, 0.27 |
| **fewer batches for busy writers** | 25, 158 | 159 | 2,300; 6,300 | 10.7 | 1.04, 0.53 |
| cuts every 60 ms, not 40 | 28, 155 | 191 | 2,400; 6,500 | 12.9 | 0.95, 0.34 |
| and short scheduler slices for the loops | 30, 200 | 195 | 2,100; 6,100 | 10.4 | 1.03, 0.44 |
| neither of those two, but each gateway's own stream | 24, 113 | 129 | 2,200; 5,900 | 9.0 | 1.10, 0.55 |
| as before, again | 34, 183 | 182 | 3,800; 7,600 | 15.3 | 0.78, 0.35 |

The three in bold were built, without their constants, and [all three were taken back](#taken-back). The span had two of the usual round trips to the tiles and one gap between cuts. A round first asked the voters that ended the last one, and the others after one and a half usual rounds.
A gateway drew three streams, and left one whose writer's searches waited 1.4 times as long as another's. That moved up to half of a node's outgoing bytes within seconds, and copied nothing.

**A gateway's own stream** saves a crossing and two messages for each batch, and had the best line. It was not kept, because writes are to be spread by random prefix. A client that used one node would then load one stream until that was busy.

### Taken back

The choice of voters and of writers was taken out of the product again. With both, four cases of the simulation failed: seed 86 of `WriteCreditTest`, two of `SlowCopyTest`, and the joins of `NewLayersTest`.
Without either one, two or three of them still failed. Without both, those four passed, but two others failed: a backfill beside the live feed took 202 ms where 200 are allowed, and a late feed after a flood gave a p99 of 640 ms.
So the longer span went too, with its test.

**That is probably the luck of their seeds, and no fault of the changes.** On eight other seeds the joins refused a query three times with them and twice without, and one of the copies was outrun once without them and never with.
So these tests guard promises that the product keeps only for most seeds, and any change of timing can turn them. [The causes were found later](seeds-that-flipped.md), and all three changes are back. The runs above that name 4783d254 or the three changes had it.

## What failed

- **Readers for the largest city's tiles.** With the threshold at a fifth, dozens of copies began at once, at 1 GB a second in all. That took the last idle cores, and the cluster collapsed within 30 s. A full cluster has no room to rebalance by copying.
- **Moving misplaced tiles,** which the leader still does. At 18 x, the nodes' cores went from 43 to 50 once six tiles had moved, and to 52 with the lost machine. At 24 x each of two moves added about 5, and the second brought the first refusals.
  Every query there searches two tiles for as long as its window spans both, often on two nodes, and relief comes only after that. A move should count that cost. It was not run with moves switched off.
- **Credit as the cause of the decay.** On four cores, 24 x ran for two minutes and then sank to 2.3 million rows a second. I blamed the span, which `WriteCreditTest` shows can refuse half of a feed that the tiles could take. But the collapse above decayed just the same with the longer span.
  Once a backlog has formed, `bench` sends it again on 184,000 connections, at 35,000 bodies a second. Its own machines are then full, its queues scramble the feed, and the nodes spend a fifth of their time parsing what they refuse. Holding a refusal for 1.5 s cannot slow so many connections.
  After the cold start into 20 x, only a tenth was stored though each node had 0.8 cores idle. Why so little is admitted then is not known. The decay has not been run with a client that obeys `Retry-After`.
- **The thread that read the switches** was started among the warm-up's threads, was interrupted with them, and then spun. That spoilt one run.

## A real loss of power, and a partition

Five machines of two cores ran bd5dd829 with 3g, on disks that drop what was not synced. A recorder that shares no code with the server wrote 6,000 rows a second and asked for them, beside `bench` at 0.25 x.

| fault | result |
| --- | --- |
| two of the five are cut off for 25 s, but not from the clients | they refused 868 requests, each within 3.7 s. They answered one, exactly, within the 80 ms by which the clocks leave the partition's start in doubt |
| all five lose power, and start at once | the first answers came after 15 s and the first writes after 20. Some nodes gave 503 until 45 s, and all were ready at 53, when their warm-up's time was over. `bench` had almost nothing answered for the first 30 s |
| the leader loses power for two minutes | the other four refused none of the recorder's requests |

All 2,273,262 acknowledged rows were kept, all 15,340 answers were exact, and no cut went back. Of 2,743 writes in doubt, 21 were stored, each whole.

## Questions for separate machines, written before the runs

One machine carries a sixth of this load, and has no network whose cost could be seen.

| question | smallest cluster |
| --- | --- |
| At 12, 18 and 24 x, how much of a machine goes to the network, and is that by bytes or by packets? Do slow machines get less? Do held refusals stop the decay past the limit? | 30 servers of four cores, and 48 cores of load |
| Do 1,000 small nodes still collapse when a feed of 3 x doubles? One machine has memory for a tenth of them | 25 of eight cores, and 16 cores of load |
| Does any promise break when machines really lose their unsynced writes, or are cut off? Killing a process keeps its page cache | five servers of two cores, and a recorder |
| What does each gain there, by itself: fewer batches for a busy writer, larger batches, longer gaps between cuts, rounds with the quickest voters, and short scheduler slices? | 30 servers of four cores, and 48 cores of load |
| Does an empty cluster of 18 take 12 x at once? With ten minutes stored, what does the crowd cost it? | 18 servers of four cores, and 24 cores of load |
| With those changes and ten minutes stored, what do the thirty hold through a restart and a lost machine? Is it 24 x if a fifth core carries the tunnel? | 30 servers of four and then of five cores, and 48 cores of load |
