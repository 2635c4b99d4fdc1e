# The figures of 0.5.0

These are the runs behind [the benchmarks](../docs/benchmarks.md) of 0.5.0, which describe the machine. [The commands](#their-commands) are below. None is left out, and none was repeated.
There were under two and a half hours, and a run could last 15 minutes at most. So most questions got one run, with few answers checked, and nothing ran for 30 minutes.

Latencies are p50/p99/p99.9 in ms. "Wait" is the seconds that the machine's cores waited for the host's. "Answers" are those found exact, and those only within bounds; none was wrong.

## Above the usual load

| seed | load | wait | preload, million/s | the start of the queries | timed queries | acknowledgements | cores | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 910101 | 3 x | 3 | 3.34 | p99 136 over 45 s; one write refused | 4.2/16/40 | 24/50/109 | 5.9 | cut off before its check |
| 910401 | 3 x | 2 | 3.63 | p99 1,780 for 15 s, then 22 | 4.3/18/49 | 25/428/1,070 | 6.1 | 24, 2 |
| 910402 | 3 x | 629 | 3.03 | 148,552 missed in a minute | 7.4/57/151 | 34/89/131 | 8.4 | 25, 6 |
| 910103 | drawn, 2.5 x | 293 | 3.28 | 2,933 missed in 15 s; p99 3,560 in the next 15 | 5.8/32/115 | 28/109/432 | 8.2 | 63, 1 |

- **The mean cost of 3 x is half of the cores. Starts and single stalls fail it.** In 910401, acknowledgements had p99 1,040 in one span of 15 s, while queries had 25. The cause is not known. The nodes share one disk.
- On the busy host a search cost 620 µs, against 357 and 376. That run also made fewer practice searches: 68,000, against 185,000 in 910401.
- 910101 went on to kill each node in turn. I had allowed about ten seconds for a restart, but **the first node was ready only after 149 s,** and the run was cut off at 885 s, before the second node's step ended.
  The three minutes had 5/56/313, 5.2/80/219 and 5.6/136/420, on 7.3 to 8.1 cores. Nothing was refused.
- The drawn fleet had 19 minutes stored and no retention, which may be less than its longest series asks for.

## At the usual load

| seed | what | wait | preload, million/s | result | answers |
| --- | --- | --- | --- | --- | --- |
| 910102 | the storm | 1 | 3.41 | Before it, 3.2/11/23 on 2.36 cores. In it, 9.6/94/151 on 9.2, with acknowledgements at p99 108. Stored after 102 s; 26,297 late writes were put off | 53, 0 |
| 910201 | the most queries | 4 | 3.26 | The first 20 s of 10,000 had p99 549, and one write refused. Held: 28,100 at p99 26, and 33,600 at 43 on 9.7 cores. Not held: 35,200 at 340, 36,900 at 266, 40,300 at 134 and 48,900 at 549 | 135, 0 |
| | then a flood of 101,000 a second | | | 879,815 queries had no reply in 6 s, and the drill's note counts no 429. Nine attempts to write were refused after it. The generator was late, so some of the queue may have been its own | |
| 910202 | the crowd | 53 | 3.24 | Held: 9,360 at p99 36, and 10,200 at 35 on 8.5 cores. Not held: 10,700 at 85, and 11,300 at 73 | 71, 0 |
| 910203 | all killed, then each emptied | 1 | 3.35 | Before them, 3.4/15/40 on 2.86 cores. Level 18.8 s after the restart. Each emptied node's step was held, at p99 14 to 19 | 80, 0 |
| 910204 | 800 datasets | 1 | 1.79 | The first 20 s had p99 541. Then 3.9/29/50 on 4.31 cores, and 10.9 bytes a copy | 39, 0 |

From 35,200 to 40,300 queries a second, over a core was still idle. In each of those steps the worst query and the worst acknowledgement both took 330 to 660 ms. So a stall may set that limit, and not the cost of a query.

## Against other builds

Both had seed 910301, `--preload 16m --duration 15s --check 3`, and the tool of 5e92d97c. Neither ran alternately with 0.5.0, or on the same machine.

| build | further options | result | answers |
| --- | --- | --- | --- |
| e48499f | `--warm-up 20s --slow-write 25ms`, and no `--memory` | 11,988 queries missed, and 270,000 of 400,000 rows a second stored, on 11.7 cores. That was better than its warm-up, so it might have recovered later | 14, 9 |
| QuestDB | `--peer-only --warm-up 40s --peer-rates 80,160,240,320` | With 17 minutes stored: 10/500/1,010 at 80 a second, 522/1,290/2,290 at 160, and 2,330/3,420/4,360 at 240. Its warm-up missed 2,378 | 3, 0 |

e48499f, the first full build, answered 1,220 of 2,000 queries a second, and loaded 2.1 million readings a second in bulk.

## Against 0.4.1

40900238 and 58390ee8 ran in this order on one machine, at 1.5 x. Twenty minutes were left, so the history was cut to ten minutes, about half of the workload's. No wait was over 3 s.

| seed | build | queries | acknowledgements | their p99 in the warm-up | cores | a search, µs | answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 910501 | 0.4.1 | 1.1/11.5/24 | 8.1/29/68 | 32 | 4.75 | 237 | 24, 0 |
| | 0.5.0 | 3.5/13.8/36 | 22/40/56 | 214 | 3.30 | 227 | 16, 0 |
| 910502 | 0.4.1 | 1.2/12.0/28 | 10/47/95 | 36 | 4.99 | 264 | 19, 0 |
| | 0.5.0 | 3.5/14.1/49 | 22/39/55 | 471 | 3.29 | 230 | 23, 0 |
| 910503 | 0.4.1 | 1.2/12.5/29 | 9.3/32/46 | 35 | 5.06 | 256 | 24, 0 |
| | 0.5.0 | not started: a deadline set beforehand was too near | | | | | |

Neither warm-up of 0.5.0 was held, and all three of 0.4.1 were. The cause of those slow acknowledgements was not sought.

Both held the timed load. 0.5.0 needs a third less CPU and about half the memory, but its typical query and write take longer.

| figure | 0.4.1, three runs | 0.5.0, two runs |
| --- | --- | --- |
| cores | 4.8, 5.0, 5.1 | 3.3, 3.3 |
| query p50 | 1.1, 1.2, 1.2 | 3.5, 3.5 |
| query p99 | 12, 12, 13 | 14, 14 |
| query p99.9 | 24, 28, 29 | 36, 49 |
| acknowledgement p50 | 8, 10, 9 | 22, 22 |
| acknowledgement p99 | 29, 47, 32 | 40, 39 |
| the same in the warm-up, straight after the bulk load | 32, 36, 35 | **214, 471** |
| bytes of memory for a reading | 47 | 25 |
| bytes of disk for a copy; with the intake buffer and logs | 18; 19 | 9.5; 16 |
| bulk load, million readings a second | 3.3, 3.7, 3.5 | 3.3, 3.3 |

```sh
# For 0.4.1, add --launcher OTHER/bin/gridfold; seeds up to 910503
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g \
  --seed 910501 --scale 1.5 --retention 21m --preload 8m --warm-up 20s --duration 20s --check 2
```

### Against the targets

This is how the manual of 0.5.0 judged these runs.

**The target, 4 x for 30 minutes, is missed.** 3 x was held in three of five timed minutes, and no multiple was run for 30.

| load | run | queries, in each timed minute | acknowledgement p99 | cores | minutes held |
| --- | --- | --- | --- | --- | --- |
| 3 x | 1, answers not checked | 4.2/16/40 | 50 | 5.9 | 1 of 1 |
| | 2 | p99 19; 17 | **782**; 46 | 6.1 | 1 of 2 |
| | 3, on a busy host | p99 **76**; 32 | 101; 67 | 8.4 | 1 of 2 |
| 4 x | 1 | p99 28; **142** | | 8.3 | 1 of 2 |
| | 2 and 3 | **collapsed:** over 700,000 failed in each | | | none |

Those minutes follow a warm-up. **A cluster is slow when such a rate of queries begins all at once.** At 3 x, the first run had p99 136 over its first 45 s,
and the second 1,780 over its first 15 s. In the third, 149,000 queries failed in the first minute.

One [drawn fleet](../docs/contributing/bench.md#the-workload), with other values, boxes and windows, ran at 2.5 x on a busy host. After 2,933 failed queries in its first 15 s, it held its
timed minute at 5.8/32/115 on 8.2 cores. The target asks for five such fleets, so it is **not shown**.

### The usual load

| figure | measured | target | |
| --- | --- | --- | --- |
| queries, in two runs | 3.2/11/23; 3.4/15/40 | held | met |
| acknowledgement p99 | 36; 39 | 40 | met |
| cores | 2.4; 2.9 | 2.6 | **missed in one of two** |
| bytes of disk for each copy of a reading | 9.2; at 3 x, 9.4 to 9.5 | 10 | met |
| the same once the folders had stopped growing, in [the only long run](a-run-of-two-hours.md): two hours at 0.25 x, on nodes of 3g | 14. The cause was not sought. Hours that are [rewritten](../docs/contributing/storage.md#old-hours) take 11.3 by themselves | 10 | **missed** |
| bytes of memory for a recent reading, on all nodes | 24; at 3 x, 16 to 18 | 16 | **missed** |
| the most queries a second that were held for 10 s | 33,600 | 40,000 | **missed** |
| the same, also for 10 s, with a third of the cars in one district | 10,200 | 15,000 | **missed** |
| bulk load, million readings a second | 3.0 to 3.6 | 7 | **missed** |
| divided among [800 datasets](../docs/contributing/bench.md#many-datasets): query p99; cores | 29; 4.3 | 20; 4 | **missed** |

### When things go wrong

The figures are those that clients of healthy nodes see, at 1 x unless a row says otherwise.

| fault | measured | target | |
| --- | --- | --- | --- |
| [a storm](../docs/contributing/bench.md#the-storm) of 96 million late readings | all stored after 102 s; query p99 95 and 93 in its two minutes; nothing live refused | 120 s; 200; none | met |
| the same on a busy host, with an earlier build | 210 s; 92 to 135; none | the same | **missed** |
| at 3 x, a node is killed and starts 20 s later | none refused; p99.9 313, 219 and 420 in three minutes; the worst acknowledgement 545 | none; 200; 300 | **missed** |
| that node is ready again | after 149 s. At 1 x it takes 18 to 26 s, [with 0.5.1](bugs/returning-node-is-starved.md) | 8 s | **missed** |
| an emptied node is ready again, with about 19 minutes stored | after 18, 19 and 20 s, and the load is held meanwhile | 30 s | met |
| all are killed, and start with a warm page cache | queries fail for 15.2 s and writes for 11.6; level after 19 s | 15 s and 30 s, with a cold cache | **missed** |
| queries at three times capacity, for 15 s | writes go on at p99 117; 42,100 answers a second, at a median of 3.6 s; the rest time out; level 7.4 s after it. The load generator was late | a quick 429 for the rest; level in 10 s | **missed** |

### Not measured since 0.4

The figures of 0.4.0 for [regions, districts and map pages](figures-of-0.4.1.md#a-dispatchers-other-questions),
[ten billion readings](figures-of-0.4.1.md#ten-billion-readings) and [further faults](figures-of-0.4.1.md#when-things-go-wrong) are from the old store.
With that store, an emptied node took over a minute, and requests failed for 25 to 50 s after a power loss that emptied the page cache.
Nor do these runs cover the storm at 2.5 x, a paused node, a flood of readings, tags, percentiles or backups.

### Their commands

```sh
B="bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g"

# Commit 473af836
$B --seed 910101 --scale 3 --retention 21m --preload 12m --warm-up 45s --duration 60s --check 3 --drill kill --down-time 20s --back-time 30s
$B --seed 910102 --retention 30m --preload 17m --warm-up 20s --duration 30s --check 10 --drill storm
$B --seed 910103 --draw --scale 2.5 --preload 13m --warm-up 45s --duration 60s --check 5

# Commit 5e92d97c
$B --seed 910401 --scale 3 --retention 21m --preload 12m --warm-up 45s --duration 2m --check 2    # and 910402
B="$B --retention 21m --warm-up 20s"
$B --seed 910201 --preload 17m --duration 10s --check 1 --queries 10000 --search --drill query-flood --drill-time 15s
$B --seed 910202 --preload 17m --duration 10s --check 1 --queries 4000 --search --crowd
$B --seed 910203 --preload 17m --duration 20s --check 1 --drill power-loss,empty
$B --seed 910204 --preload 16m --duration 30s --check 10 --datasets 800
```

The history is the preload plus the time that loading takes. [The runs at 4 x](getting-into-four-times-the-load.md) are of a3720bc6, and
[the slower storm](four-times-the-load.md#one-storm-at-1-x) of 49d989fd.

### Limits on more machines

Nothing above 15 x has run whole on real machines. The simulation's [`cost` drill](../docs/contributing/simulation.md#drills) **projects** that
at 50 x on 1,000 machines the median one is 14% busy and the busiest 54%, or 59% while new tiles take over.

- **Rows.** Each costs about 8 µs in all, for three replicas. At 10 x that is 32 cores, so 15 machines cannot hold it.
- **Crowds.** When a third of the fleet and half of the queries move into one district, 30 machines at 10 x hold the feed
  but refuse 10 to 18% of the queries. That was not measured on this release, whose simulation refuses none in the first 20 s of two million cars, at 12 x on 18 machines.
- **Sudden starts.** A dataset's first write divides it into tiles, so give that write 1,000 live readings or more from all over your area.
  In the simulation, nothing is then refused at 12 x on 18 machines. On three nodes, a start straight into 3 x can have writes refused for some seconds.
- **Long histories on many nodes.** Every node holds the map of all tiles. Thirty days of 100 x are 810,000 tiles, which take 36 MB of heap on a made-up map of 2,000 nodes.
  A member of the ledger then needs about 100 MB, and its leader 180 MB more for the replicas' sizes, so give the nodes of such a cluster 2g or more.
- **Many small nodes on a machine.** Prefer one node a machine. A node under 1g uses only Java's quick compiler, so its searches take two to four times the CPU.
  Twenty nodes of 512 MiB on four cores that start cold into 0.05 x miss no query, refuse up to 23 writes, and are quick after 6 s. A move to new tiles at 0.3 x slows their queries to a p99 of 250 ms.
  Answers stay exact.
- **A thousand small nodes** were [last run](more-machines.md#with-both-mended) with 0.4.0, which used both compilers, on 50 machines of four cores. Once warm, and with one minute stored, they answered 6,000 queries a second beside three times the feed, at a p99 of 79 ms.
  Acknowledgements had a p99 of 397. When the data was then divided anew, nearly all requests failed until the load ended, two minutes later.
