# Thirty machines, and a thousand nodes

## The problem

The simulation ran 1,000 nodes with no trouble. The first run on 30 real four-core machines, a bulk load
at 10 x, acknowledged 0.6 million readings a second, fewer than three machines take.

The machines were virtual, on shared hosts, with their traffic in tunnels that use their own cores. Some
were several times slower than others. The simulator has no bandwidth, so it could not show any of this.

## What was wrong, in the order found

| seen | cause | change | after |
| --- | --- | --- | --- |
| One node sent 6.8 GB in 45 s while holding 160 MB of chunks | Probes queued behind bulk traffic, so every peer seemed silent, and pulls were sent again every 35 ms | Only the first short pull gives up on silence. A pull waits longer for a large chunk, and while earlier pushes still arrive | no better |
| Ten times as many rows committed as acknowledged | Three writers queued 95 MB each, so a write committed after its client had sent it again. A refused batch was resent every 20 ms | Writers queue 16 MiB, and gateways keep a send window | 4.7 million a second in bulk |
| A new layer every minute, and 11 tiles to a query | A moving hot spot of 80,000 rows a second made a small tile three times its share, though a core carries a million | A tile must be heavy in itself. Large clusters get one tile to two cores | 2.7 tiles to a query |
| Acknowledgements at 500 ms, all the time | One slow machine was always strained, and a strained node held everyone's chunks back | Above six nodes, tiles are moved off it instead | about 100 ms |

**A wrong guess.** Client retries inflated the sampled rate, so sampling was moved to acknowledged rows.
That made it worse: an overloaded cluster saw little traffic, kept three prefixes and four tiles, and
stayed overloaded. Sampling is of admitted rows again, and a closed layer is redrawn only if it stays uneven.

## Where it stands

With all of that, 30 four-core machines carried 4 million readings and 20,000 queries a second, but not
within the target. With a few minutes in the window the p99 was 125 to 390 ms. With ten it was 730 ms and
then queries were missed, and the load tool ran out of sockets before it had checked the answers. A profile
of one node showed 1.2 cores in the JVM on a machine that was 56% busy, so about a core of the four went to
the tunnel. The figures in docs/scaling.md are from machines where the node has four cores to itself.

On those, 10 x held at p99 42 ms. Then the crowd drill, run there for the first time, overloaded the
cluster and it stayed overloaded, and the load tool ran out of sockets again. [The crowd](the-crowd.md) goes on from there.

Relayed slices, and prefixes grouped by district, were not built. Slices are about 1,200 of a node's 5,000
messages a second at 30 nodes, and the ledger's leader was never the busiest node for CPU, so neither would
have removed the bottleneck.

## A thousand nodes

1,023 processes of 512 MiB started on 31 machines in 30 s. The first load on them failed: 6% of queries
were missed and acknowledgements took 7 s, for as long as it ran. All the JVMs were cold, so a backlog built
up, the backlog was tiled as 47 tiles, and each prefix's writer then had 141 holders to feed. The single
load machine was near its limit too. The same nodes, warm, with four load machines, got 12 tiles and a p99
of 37 ms. Which of the two changes mattered more was not separated. Layers now coarsen at three times the
needed tiles instead of four; that was not measured at this size.
[A cold start under load](a-cold-start-under-load.md) goes on from there.

## Four-core machines again

With later searches and fewer tiles, 10 x on true four-core machines had a p99 of 85 with ten minutes stored. A
node sent 1,400 reads, 1,270 results, 880 slices and 290 fresh-cut asks a second, and its tunnel took 0.4 cores
beside a core in the kernel.

| tiles, prefixes | p99 and cores at 2 minutes | at 9 minutes |
| --- | --- | --- |
| 60, 20 | 58, 42 | 61-94, 46-49 (an earlier build) |
| 38-40, 10 | 45, 38 | 96-106, 53 |

**The wrong guess** was to believe the first column, and for ten minutes larger tiles were the default. They save
messages, but a search costs more as its window fills. The two changes were not measured apart.
