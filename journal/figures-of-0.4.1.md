# The figures of 0.4.1

This page was [the benchmarks](../docs/benchmarks.md) until 0.5.0.

Every figure comes from [`gridfold bench`](../docs/contributing/bench.md) with fsync on, on three nodes of four cores, with the load generator on other cores.
The usual load is 400,000 readings a second from 2 million cars, and queries over the last ten minutes. No checked answer was wrong. Latencies are in ms,
and `a/b/c` is p50, p99 and p99.9. The tables say where a target is missed. They are from builds of 0.4.0 unless they name 0.4.1, which is [as quick at the usual load](what-the-fixes-cost.md); its highest rates were not measured.

"One machine" is a 32-core AMD EPYC VM with AVX-512 and 125 GiB, Linux, ext4 and JDK 25, whose disk the nodes share. All the VMs share their
hosts, and the search is bound by memory, so a busy host can halve every rate. The journal has [0.4.0 against 0.3.1](figures-of-0.4.0.md), and [that against QuestDB](figures-of-0.3.1.md).

## The usual load

Three runs on one machine that ran nothing else, with the default memory of 13g and 19 minutes of the feed stored. The page cache was not limited.

| figure | measured | target | |
| --- | --- | --- | --- |
| queries/s at p99 <= 50, p99.9 <= 200 | 33,800, 30,800, 34,100 | | |
| a search at that rate, in µs | 188, 207, 199 | | |
| query p99 at 2,000/s | 9.4, 9.4, 9.1 | 5 | **missed** |
| acknowledgement p99 then | 19, 29, 19 | 15 | **missed** |
| cores then | 3.6 to 3.7 | 3 | **missed** |
| bulk load, million readings/s | 3.7 | | |
| memory of a node, MiB | 12,000 | | |

```sh
bin/gridfold bench --seed 270108 --cores 0-3,4-7,8-11 --load-cores 12-23 --warm-up 20s --duration 8s --check 2 --queries 2000 --search
```

## Other fleets, and a crowd

The same command with `--draw` or `--crowd`. Here the three nodes had 47 GiB in all, page cache included. The crowd ran three times, and the others once.

| load | queries/s at p99 <= 50 | a search at 2,000/s, µs |
| --- | --- | --- |
| **the usual load** (seed 270136) | 25,700 | 316 |
| a third of the cars in one district (seed 270121) | 6,420, 7,030, 6,130 | 1,140 to 1,230 |
| six decimals, rising; boxes 3.9 times as wide (270131) | 9,770 | 753 |
| whole numbers, rising; up to 13 s late; windows of up to 14 minutes (270132) | 11,200 | 742 |
| boxes 4.6 times as wide; 20% series; 0.8% heat maps (270133) | 2,800, while the host starved it | 1,240 |
| four decimals; up to 13 s late; 0.7% heat maps (270134) | 10,700 | 579 |
| five decimals; boxes 4.4 times as wide (270135) | 11,700 | 708 |

Series cost most where they reach past the hot index, which then holds 17 to 23 minutes. [The journal](past-the-index.md) has the causes.

## A storm, and many datasets

These are of 0.4.1 at the usual load, on one machine that ran nothing else. The nodes and the load generator had 52 GiB in all, page cache included.

In [the storm](../docs/contributing/bench.md#the-storm), 96 million late readings are due within a minute. **The cluster collapses under it.** A third run was cut off after 15 minutes, and left no figures.

| figure | two runs | target | |
| --- | --- | --- | --- |
| query p99 in each minute | 1,510, 1,200 and then time-outs; 1,510 and then time-outs | 200 | **missed** |
| queries that failed | 66%, 60% | none | **missed** |
| attempts at live writes that failed | 372,000, 288,000 | none | **missed** |
| stored after 420 s | 91%, 84% | all within 120 s | **missed** |
| before the storm: query p99; acknowledgement p99 | 10, 9.7; 20, 20 | | |
| cores then | 3.7, 3.4 | | |
| bytes of memory for a reading then, on all nodes | 48, 48 | 16 | **missed** |
| bytes of disk for each copy of it | 15.4, 15.3 | 10 | **missed** |

Divided among [800 datasets](../docs/contributing/bench.md#many-datasets) of Zipf sizes, the load was held in three runs of 30 s.

| figure | measured | target | |
| --- | --- | --- | --- |
| query p99 | 23, 24, 23 | 20 | **missed** |
| cores | 4.9, 5.6, 5.2 | 4 | **missed** |
| acknowledgement p99 | 105, 44, 42 | | |
| bulk load, million readings/s | 2.0, 2.1, 2.1 | | |

```sh
B="bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --warm-up 20s --check 30 --duration 30s"
$B --seed 360102 --retention 30m --drill storm --recovery-time 7m    # and seed 360103
$B --seed 360111 --datasets 800                                      # and 360112, 360113
# --launcher OTHER/bin/gridfold starts the nodes of another build
```

## Readings a second

Beside 2,000 queries a second, in single runs on one machine whose other cores were busy. **The target of 4.5 million is missed.**

| offered | result |
| --- | --- |
| 2.4 million for 14 s | all stored, at a query p99 of 120 |
| 3 million for 14 s | 2.92 million stored, at 844 |
| 2 million for minutes, with 46 GiB in all | held for 220 s, at 156 to 237. Once the hot index had filled its memory, **1.3 million, and a tenth of the queries failed** |
| the same on 0.4.1, with no limit on the page cache | held for the 245 s that it ran, at 37 to 48. The hot index was not yet full |

Ten minutes of such a feed do not fit in 16 GiB, so searches and the look for repeats wait for the disk.

```sh
bin/gridfold bench --seed 7 --cores 0-3,4-7,8-11 --load-cores 12-17 --preload 2m --warm-up 8s --duration 14s --feed 2.4e6,3e6
bin/gridfold bench --seed 270141 --cores 0-3,4-7,8-11 --load-cores 12-15 --preload 0 --duration 110s --feed 2e6,2e6,2e6 --check 0
```

## When things go wrong

These ran on three separate machines of four cores and 16 GiB, whose tunnelled network takes about a core of each. Their capacity is
8,000 queries a second, and their p99 is 25 to 90 with no fault. Most rows are one run, the builds differ slightly, and in several the load generator was late.
The figures are those of healthy nodes. The journal has the causes, for [queries](why-healthy-nodes-refused.md), [writes](floods-of-rows.md) and [restarts](coming-back.md).

| fault | target | measured | |
| --- | --- | --- | --- |
| queries at 3 times capacity | 80% of it answered at p99 200; no write refused, at p99 100; level in 2 s | all answered, at p99 569 and 303; no write refused, at p99 326 and 283; level at once | **missed** |
| 200 clients repeat a long series | 80% of the best rate, and 429 for the rest | 100%, and 429 | met |
| readings at 2 times their limit | 90% of it stored, at query p99 200 | 74% and 65% stored, at query p99 553 and 680; no query refused | **missed** |
| 3,000 dashboards at once | none refused, within 100 | none refused, within 737 to 1,310; on one machine 104 and 131 | **missed** |
| a node killed or paused | worst query 100; stall 500; none refused | 186 and 108; 371 and 573; none | **missed** |
| the same at half of capacity | 200; 1,000; none refused | 186 and 205; 383 and 68; none | **missed in one of two** |
| a slow machine | none refused; p99 50 | none; 20 to 31 | met |
| a full disk | writes go on | none refused; a stall of 352 | met |
| one machine gone, and a second restarts | serving in 30 s | ready after 16 and 22 s in two runs. In five others, ready after 31 to 38 s, and one served only after 29.2 | **missed for `/readyz`** |
| all lose power | serving 15 s after the restart | first answers after 11 to 16 s; the last query failed after 24, 35 and 51 s, and the last write after 20, 28 and 40 | **missed** |
| a rolling restart, with 480 million readings | none refused | none in two runs, though some answers took 2 s; each node was ready after 18 to 28 s | met |
| the feed resumes after ten minutes | level in 300 s | still 179 s behind by then, at query p99 510; none refused. Straight after a flood, 34,835 were. 0.4.1 on one machine, after a flood: level after 289 s and no query refused, but at p99 1,890 | **missed** |
| merge workers stopped for 30 s | no worse | p99 109, and 97 just before | met |
| an emptied node ready | 46 s for 456 million readings | 81 s for 480 million | **missed** |
| 12 million rows unfolded | under 200 after 3 s | 0.4.1 on one machine: none refused, and the worst took 96 | met. Today the feed is stopped before so many wait |
| the whole feed in one district | | none refused; p99 1,710 while it gathers, then 156. 0.4.1 on one machine: 45, then 24 | |

```sh
B="bin/gridfold bench --url $URLS --warm-up 20s --check 5 --queries 2000"
$B --preload 10m --capacity 8000 --drill query-flood,long-series,dashboards,outage
$B --preload 19m --drill outside,merge-stop,backlog    # with a fault of your own during `outside`
```

These restarts ran once each on one machine, with four cores for each of three nodes and four for the load. The commands are scripts in `known-issues`.

| fault | script | measured | |
| --- | --- | --- | --- |
| a partition, and power losses of one node, a second and all | `faults-at-full-load` | no ready node failed a query or write; the pair was ready 26 s after its restart | met |
| a rolling upgrade from 0.4.0 | `upgrade-under-load` | no ready node failed a query or write; each was ready after 17 to 20 s | met |
| all lose power | `slow-after-power-loss` | queries failed for 23 s, and writes for 36 | **missed** |
| a rolling restart | `slow-to-return` | none refused; p99 59, and the worst query 404 | **missed** |
| an emptied node with 10 GB | `slow-to-return` | ready after 64 and 67 s | **missed** |

## Ten billion readings

Seven hours of the Kestrel feed, 10.08 billion readings, on 18 virtual machines of six cores and 24 GiB, with `--memory 6g`.
[`HistoryBench`](../experiments/store/README.md) loaded them in 17 minutes, with no hot index. Each node held 11 to 21 GB. The machines' speed varies twofold, and a trivial query took 10 ms.

| | |
| --- | --- |
| all killed, and started with a cold page cache, until ready | 13 to 19 s, whatever the node held. 12 s of it was a warm-up that nodes no longer do |
| until every replica was checked and healthy | 62 to 113 s |
| a node away for two minutes, with nothing being written | nothing is copied |
| the same under the feed and 20 long windows a second | its three live tiles are copied, 1.1 GB of 19. No query to the others failed |
| four flipped bits, with `scrub=4m` | found after 12 to 187 s, and repaired |
| mappings and open files of a node | under 1,300 and 140 |

New boxes of 1-5 km over 30 days, as p50 / p99 in ms. The 17 answers that were checked by brute force were exact.

| | warm | cold page cache |
| --- | --- | --- |
| over the seven hours | 12 / 24 | 23 / 73 |
| **projected** to 30 full days, by 144 queries at once over five hours | 30 / 86 | a mean of 115. Single cold tiles project a p99 of 179, without the network or a feed |

## An hour

One run in twelve steps, on those three machines of four cores, with a retention of 30 minutes. No query was missed, the slowest took 279,
and 228 answers were checked.

| | first step | last step | range of all |
| --- | --- | --- | --- |
| query p99 | 24 | 40 | 23-54 |
| acknowledgement p99 | 47 | 74 | 46-89 |
| merge lag p99, at most | 200 | 200 | 200 |
| memory of the largest node, MiB | 10,500 | 12,300 | 12,200-12,300 from minute 12 |
| disk of a node, GB | | | 10.3-10.5 from minute 20 |
| intake buffer, MiB | | | 299-407 |
| cores | | | 4.4-4.8 |

Memory and disk are flat. The p99 is not shown to be: it varies twofold between steps, and ended higher than it began.

```sh
bin/gridfold bench --url $URLS --duration 298s --queries 2000,2000,2000,2000,2000,2000,2000,2000,2000,2000,2000,2000
# and `gridfold retention` on its dataset, once that exists
```

## A dispatcher's other questions

Single runs on one machine whose other cores were busy, with the full feed and 9 to 13 minutes of it stored. Plain boxes had
a p99 of 12 there, and a search of 232 µs.

| load | result | the 2,000 queries a second | target | |
| --- | --- | --- | --- | --- |
| all polygons of 200 corners | a search of 1,230 µs | 2.1/37/149 | p99 50 | met |
| all circles | 967 µs | 1.6/21/44 | p99 50 | met |
| all corridors | 995 µs | 1.6/24/48 | p99 50 | met |
| all with `min_value=3` | 714 µs | 1.4/15/28 | p99 50 | met |
| 200 districts, each second | 70 at the median, and 167 at worst | 1.1/14/27 | 100 | met **only at the median** |
| 50,000 road segments, once | 954 | 1.1/21/131 | 2 s; p99 50 | met |
| 3,000 map pages | frames in 7/103/257, none failed, and 2.8 s at most between two | 1.8/30/58 | 5 s; p99 50 | met |

The pages took 2.9 cores of the twelve and 200 MiB of each node's heap, and raised the acknowledgements' p99 from 23 to 69.

```sh
B="bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-17 --preload 8m --warm-up 12s --queries 2000"
$B --seed 11 --duration 10s --check 3 --drill polygons,circles,corridors,moving,districts,roads --drill-time 15s
$B --seed 7 --duration 4s --check 10 --drill pages --drill-time 100s
```

