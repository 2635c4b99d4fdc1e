# One beat

## The problem

A profile of 0.4.1 at 1 x gave the feed 2.9 cores. Rows took 1.0. The other 1.9 went to 300 cuts, 2,000 syncs, 5,000 messages and 28,000 wake-ups a second.
There were two ways to have fewer: a beat from seven nodes on, and `BatchGap`, which waited up to 16 ms once searches and adding took a tenth of the cores. At 1 x neither acted.
`BatchGap` also spent savings: at 3 x, cheaper rows raised the cuts from 150 a second to 280.

A prototype fixed the gap between cuts. These are cores without searches and the compiler, from two pairs each:

| gap | without, with | acknowledgements' p50 and p99, from 7 and 21 ms |
| --- | --- | --- |
| 10 ms | 2.74, 2.47; 3.30, 2.72 | 13, 31 |
| 20 ms | 2.74, 2.06; 3.30, 2.30 | 18, 38 |
| 40 ms | 3.08, 2.53; 3.13, 2.07 | 25, 74 |

So 20 ms it is. But a fixed gap would hold a client that waits for each answer to 50 requests a second.

## What was chosen

**Gateways wait, and the others do not.** A gateway whose writes overlap sends its batches at the next multiple of 20 ms on its wall clock (`BatchTimer`). A writer that gets
such a batch waits 2 ms for the other gateways', and the leader 2 ms for the other writers (`Linger`). Writers and the leader now follow the large clusters' rules on any cluster.
`BatchGap` and the paths without a beat are gone.

These rivals were reasoned about, and not built:

| rival | why not |
| --- | --- |
| Wait at the writer or the leader | Each request would still be a batch with two messages. A straggler would lose a whole beat, where now it costs one more cut. And only the gateway can see that all its clients are waiting |
| A gap that grows with the requests in the last cut | Eight clients that each wait for their answer would get less done than before |
| Take the phase from the last cut | With a straggler's second cut, gateways disagree on which was the beat. Clocks need no agreement, and no promise rests on them |
| A gateway writes to its own stream | The prototype gained 0.08 cores, and the random prefix is part of the design |

## What went wrong

1. **One overlap started the beat.** On 12 nodes with 12 writes a second each, chance overlaps raised the median to 26 ms, over a test's 25. It now takes two.
2. **A gateway looked only at its own writes.** 200 requests a second, spread evenly over three, overlap at none, and real nodes made 143 cuts a second. A gateway now also counts
   other gateways' chunks that were committed while its batch was on its way. The simulation then gives 54.
3. **Trying a slow stream cost four times as much,** since the batch that tries it holds a beat's writes. Beside a slow disk, p99 was 150 ms. The rests between tries now double, where they grew by a third.
4. **Two tests had relied on 300 cuts a second,** which soon reached the buffer's limit on cuts. One of them never ended its own fault, and had passed because that limit made the replica start afresh.

## In the simulation

The feed is 400 requests a second on up to three nodes, 800 on five and 1,200 on nine. These are from before the second mend.

| | before | after |
| --- | --- | --- |
| cuts a second on 1, 3, 5 and 9 nodes | 333, 327, 200, 118 | 50, 52, 56, 52 |
| their acknowledgements' p99, ms | 4, 9, 16, 22 | 23, 28, 29, 34 |
| cuts a second on 3 nodes whose clocks are 7 ms apart | 327 | 145 |
| a lone write, ms | 4.8 | 5.0 |
| one client that waits for each answer, at one node and at any | 5.5, 5.6 | 5.8, 5.6 |
| eight such clients at one node | 5.7 | 5.9 |
| **two and eight such clients, each request to any node** | 6.4, 8.4 | **9.5, 19.5** |

The last row is a price: to a gateway, those clients look like a feed. They need larger requests, or more in flight.

## On real nodes

Three nodes shared four cores of a very busy Xeon, with 400 requests of 250 rows and 500 queries a second. There were two runs of each. The cores are those of the loops, the pools
for adding and for the disk, and the collector.

| a second | 9172b80b | the beat alone, 8aae67bf |
| --- | --- | --- |
| cuts | 246, 250 | 64, 58 |
| syncs of the buffer | 1,017, 1,016 | 308, 299 |
| messages | 5,400, 5,500 | 2,400, 2,400 |
| wake-ups | 29,500, 29,600 | 13,700, 13,100 |
| cores | 1.20, 1.38 | 0.82, 0.79 |

One client that waits for each answer had a p50 of 3.1 and 3.2 ms, both before and after. A write every 100 ms had a p50 of 3.8 and 4.8 before, and 4.5 and 5.0 after.
Its p90 was 8.1 and 7.4, and then 9.6 and 12.1, from 60 writes each; no cause was found in the code, and the machine was loaded.

[The write path's cost](the-write-paths-cost.md) has the main job's figures.
