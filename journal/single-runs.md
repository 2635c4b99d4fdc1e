# Single runs

These are single runs from the making of 0.4.0, mostly on machines that other work kept busy. They give orders of magnitude.
[The benchmarks](../docs/benchmarks.md) have the current figures.

## The store

These are the store's own costs in CPU time, summed over a node's 12 tiles, from single runs of the
programs in `experiments/store`. They ran on four cores of an AMD EPYC
(AVX-512) virtual machine while a cluster ran on its other cores, with the files in the page cache.

With 19 minutes of the Kestrel feed (`run DIR -Dlive=20 -DfoldMillis=180 -Dsample=3`, which runs four tiles and scales up), a row takes 86 ns
to add, 250 to fold and 220 to seal, and 13.7 bytes in its first hour. Queries, as mean / p99 in microseconds:

| boxes | all | new, one window | saved, one window | new, series | saved, series |
| --- | --- | --- | --- | --- | --- |
| the mix | 48 / 780 | 66 / 684 | 15 / 185 | 358 / 3,957 | 145 / 1,730 |
| 0.3-1 km | 16 / 239 | 23 / 142 | 5 / 44 | 117 / 759 | 45 / 422 |
| 1-5 km | 43 / 681 | 70 / 511 | 10 / 113 | 342 / 2,503 | 107 / 1,228 |
| 5-40 km | 143 / 1,839 | 179 / 922 | 47 / 270 | 940 / 5,137 | 468 / 2,794 |
| 100-1,000 km | 513 / 6,560 | 496 / 1,595 | 209 / 1,160 | 4,084 / 10,354 | 1,755 / 11,764 |

In a running node, whose caches are colder, a search takes two to three times as long.

Old hours, on two tiles of 123 million readings (`RivalsBench`, `DaysBench`), take 520 ns a row to compact and regroup, and then 11.3 bytes a reading. One new box in one tile's hour, as mean / p99 in milliseconds:

| boxes | all of the hour | ten minutes of it |
| --- | --- | --- |
| 0.3-1 km | 0.05 / 0.14 | 0.11 / 0.26 |
| 1-5 km | 0.09 / 0.25 | 0.32 / 1.1 |
| the same, with a cold page cache | 5.3 / 11, reading 0.9 MB | 8.8 / 21, reading 2 MB |
| 5-40 km | 0.20 / 0.56 | 0.71 / 1.9 |

Thirty days of the Kestrel feed are 810 of those. Linked into 8,200 tiles and 316,000 segments, they open in 10 to 20 s on one thread, take 285 MiB of heap, and never have over 50,300 mappings.
[Benchmarks](../docs/benchmarks.md) has a real cluster's figures.

Awkward feeds, 12 million rows in one tile (`FloodBench`), with all of a row's work counted:

| feed | ns a new row | ns a repeated row | bytes a reading |
| --- | --- | --- | --- |
| in order of time | 709 | 1,299 | 11.0 |
| in any order | 1,097 | 1,825 | 11.8 |
| 1% dated 1970 | 520 | 1,093 | 11.1 |
| on one point | 606 | 515 | 6.0 |
| on one point and instant, with one value, each from a new sensor | 1,616 | 4,339 | 21.5 |

Ids are stored as plain text, once in each segment: when every Kestrel reading has a new id, it takes about
18 bytes more.

## The commands

Single runs of each command on three local nodes (`--memory 3g`), with the command and the
nodes on 16 AMD EPYC cores that other work kept busy (load average 40 to 65). Idle cores will be faster.
The large input is 20 million readings, 1.4 GB of CSV.

| command | 1,000 to 15,000 readings | 20 million readings |
| --- | --- | --- |
| `import`, CSV | 2.3 s* | 20 s, with one node killed midway |
| `import --dry-run` | | 10 s for CSV, 20 s for NDJSON |
| `export` | 1.6 s* | 14 s* as CSV, 24 s* as NDJSON |
| `backup` | 2.1 s | 6 s, for a file of 34 bytes a reading |
| `restore` | 3.0 s, into one node with TLS | 26 s* |

\* On five nodes (`--memory 2g`). Small runs are mostly the JVM's start. The costs of parsing alone
are in [feeds as they are sent](feeds-as-they-are-sent.md).

## The Java client and a paused node

On three local nodes, a Java 17 caller asked for one aggregate after another while each node in turn
got SIGSTOP for 6 seconds. No query failed, the median stayed under 3 ms, and the slowest of 3,834
took 59 ms (16 shared AMD EPYC cores, no writes).

## Clients that do not read

Behind 2,000 clients that did not read their replies, a node of 512 MiB took up to 21 seconds over other requests, and 1 of 500 got no reply.

## `chaos` on separate machines

**Of two runs late in 0.4.0, on three slow machines of four cores, one broke `queries-go-on`.** With a full disk on one node, 309 of 486,554 queries got
429, all within three seconds, soon after a crowd's tiles were split. The other run had a partition and power losses, and healthy nodes refused no query, but 39 writes got 429.
Its restarted pair was ready after 16 and 22 seconds. Neither lost a reading or gave a wrong answer. The refusals were compared with the faults' times
outside `chaos`, and 3,577 and 12,263 queries were never sent. [Short of cores](short-of-cores.md) has every run.

Before the hot index and credits, these two runs had `--readings 400000 --queries 2000 --seconds 480 --backup-every 0` and no TLS, on virtual machines over a
tunnelled network. Each also had a partition of one machine and a power loss of all. The faults' times were added
to the record, so refusing and going on were judged too. No check broke.

| | the founders' machine is lost | faults amid drains |
| --- | --- | --- |
| machines | the founders on one of 8 cores, and three of 4; `give-up=20s` | four of 4 cores |
| faults | it is destroyed, forgotten and replaced | the leader is killed amid two hand-overs; a node is destroyed amid a drain |
| acknowledged readings, none lost | 173,017,391 | 178,893,320 |
| answers that were exact, undecided, wrong | 794,432, 6, 0 | 863,167, 0, 0 |
| queries that healthy nodes refused | none of 780,911 | none of 823,957 |
| writes that they refused | 79; 62 of them as the load began | 392; 390 of them within 3 s of one kill |
| from the last restart until all were ready; the load ended after 14 s | 26 s | 25 s |

Other entries have [these runs, and the promises that no check covers](checking-one-cluster.md), and
[other faults and busy upgrades](final-check.md).

## The simulation's drills

The figures are counts from seed 1, so they do not depend on the hardware. [Simulation](../docs/contributing/simulation.md#drills) describes the drills.

| drill | result |
| --- | --- |
| `hot_cell` | 4 million readings, 12,038 cell splits, no query refused |
| `stopped_slicing` | 11.9 million readings meanwhile, no query refused |
| `stopped_folding` | 11.9 million readings meanwhile, up to 6.4 million of them scanned outside cells by one query, no query refused |
| `crashing_workers` | 231 crashes, 90 trims, every answer exact |
| `crowd` | its tile is divided after 10.7 s, the other 11 stay open, no query refused |
| `slow_network` | 124 shares for 100 queries, against 90 when calm |
| `full_writers` | in the last 3 s, 3,437 asks for credit and no rows sent |
| `slow_tile` | the first tile lags by 1.5 s at most, and a new layer takes over after 9.3 s. 16 of 1,203 queries are refused, and the backlog is stored before the load ends |
| `steps` | about 7,000 trials; writes pause for under a second |

The scale drill, with messages counted both ways:

| nodes | cold start | idle leader: messages/s, peers | loaded leader: messages/s, peers | busiest node: messages/s, peers | median node: messages/s | most peers of any node |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1.7 s | 64, 2 | 6,274, 2 | the leader | 5,183 | 2 |
| 30 | 1.7 s | 226, 29 | 3,727, 29 | the leader | 801 | 29 |
| 100 | 2.1 s | 236, 16 | 4,114, 99 | the leader | 174 | 99 |
| 300 | 3.1 s | 516, 23 | 2,844, 45 | 5,017, 275 | 92 | 275 |
| 1,000 | 3.1 s | 1,307, 38 | 4,284, 54 | the leader | 68 | 663 |

Peers are counted over 5 s. The load is the same at every size, so it has only 6 to 12 live tiles, and their holders hear from most gateways.

The history drill, in which a tile is one segment:

| with 8,106 tiles | |
| --- | --- |
| the ledger's snapshot, which is the map and the untrimmed cuts | 1.9 MB |
| tile replicas on a node | 240 to 892 |
| the most that were ever awake on a node, and so visited by cuts, ticks and heartbeats | 29 |
| most files and open files on a node | 1,785 and 2 |
| from a power loss of all until all are ready | 2.2 s |
