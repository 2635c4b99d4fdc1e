# The first seconds of a new cluster

## The problem

`chaos --nodes 4 --secure --seed 821504197`, on four cores, had queries with no reply for 8 s, just after its start. Its
first 15 seconds failed in 10 of 13 runs. The cause was written down as cold nodes that were short of CPU.

## The wrong guess

That was only a part of it. These change the nodes alone, and the slowest query is as the clients of `chaos` saw it.

| nodes | slowest query in each run, s |
| --- | --- |
| 0.3.0 | 6.2 to 14.3 |
| only the quick compiler | 5.3, 9.1 |
| higher thresholds for both compilers | 12.0, 11.2 |
| a rehearsal of 3, 6 and 10 s on a stand-in | 8.8, 16.6; 7.4, 7.9; 4.4, 8.2 |
| a rehearsal of over 20 s | 7.2, 5.1 |
| no TLS | 2.0, 2.1 |

So even warm nodes looked slow. A second client, on other cores, then asked five times a second, each time on a new TLS
connection. In the same four runs of 0.3.0 its slowest answers took 2.1, 1.3, 2.0 and 1.8 s, while `chaos` recorded 11.9, 9.7,
7.4 and 14.3. **The time was lost inside `chaos`.** Its cold clients open a connection for each waiting request, and
their handshakes then starve the threads that read the replies. They also sent less than their load meanwhile.

## Mending the test

The clients now run for ten seconds against a spare node before the record begins. The nodes under test stay cold. In ten
runs on the servers of 0.3.0, `chaos` then saw 2.5 to 4.8 s and the second client 1.9 to 4.6. So the two agree, and the nodes
have a harder start than before.

Lowering the nodes' priority was not tried, since it would flatten the priorities among their own threads.

## Mending the nodes

Those 4.8 s were real, and left no slack. A node had skipped its rehearsal in an empty cluster, on the guess that such a cluster
has no load to warm up for. But it is the only case in which all nodes are cold at once, with nothing to exercise them.

| option | verdict |
| --- | --- |
| a class archive | saves a tenth of this CPU at most, and [cannot ship](starting-a-node.md) |
| the store's warm-up on small nodes too | no gain: 12.6 and 6.6 s with the old clients |
| a hidden dataset in the real cluster | not built: listings, backups, metrics and crashes would all have to know of it |
| a private one-node cluster in the process, on one thread and no socket | chosen |

With warm clients, side by side:

| | without | with a stand-in |
| --- | --- | --- |
| four small nodes on four cores: slowest query, s | 2.4, 1.4, 1.6, 2.4 | 0.61, 0.46, 0.66, 0.53 |
| queries over 1 s | 247, 43, 81, 250 | 0, 0, 0, 0 |
| three nodes of three cores, the full load for 30 s: queries over 200 ms | 2,054, 1,691 | 385, 1,331 |

That was with a limit of 6 s and 1,000 rounds. It is now 5 s and 600, since every first start pays it.

## What it cost

On two cores `ChaosIT` then ran past the 120 s that any command of a test has. It had taken 77 to 92 s. The limit stands. The
clients now warm up only for TLS, where they were shown to be at fault, so `ChaosIT` is again the test that it was. A lone
founder, as which each backup is restored, no longer warms up on a stand-in.

It then ended in time, and once broke `refusals-take-five-seconds-at-most` on a machine whose other cores were full. Its
command was therefore run 30 times on two cores each, 15 at once. No answer was wrong.

| build | runs of 10 that broke a check |
| --- | --- |
| 0.3.0 | 5 |
| b0eb550 | 1 |
| the same with [less inlining](bursts-of-queries.md) | 1 |

So two slow cores are still too few for three new nodes and their clients to be on time in every run.
