# The figures of 0.3.1

These stood in the benchmarks until 0.4.0, and most have not been measured again. Three nodes had four cores and 4 GiB each, under the Kestrel workload.
The server is that of 0.3.1, but for the figures marked ‡, which are from 0.3.0, and †, from 0.2.0. No checked answer was wrong. Latencies are in ms,
and `a/b/c` is p50, p99 and p99.9.

## 0.3.1 against its targets

| figure | target | aim | measured | |
| --- | --- | --- | --- | --- |
| queries/s at p99 <= 50, p99.9 <= 200 | 10,000 | 20,000 | 10,000 passed in three runs of three, at p99 20 to 43; 15,000 and 20,000 in none | met |
| query p99 at 2,000/s | 10 | 3 | 8.6, 9.1, 12.3 and 12.7 | **missed in two of four** |
| acknowledgement p99 | 50 | 15 | 32, 33, 45 and 55; at 10,000 queries/s, 38 to 71 | **missed in one of four** |
| merge lag p99 | 1,000 | 250 | under 200 | aim met |
| readings/s with 2,000 queries/s ‡ | 3 M | 7 M | 2.1 to 2.6 M; see [writes](#readings-a-second) | **missed** |
| bytes a reading a replica | 12 | 9 | 11.5 for the last hour; 10.8 over a day that includes it † | met |
| memory of a node | 4 GiB, flat for an hour | 2 GiB | 3,630-3,650 MiB; flat for an hour † | met |
| p99 of a 1-5 km box over 24 hours, 1.25 billion readings † | 50 | 10 | 19-20 at 200 queries/s, 47 at 2,000 | met |

Three runs are in the next section. A fourth, at 2,000 queries a second, ran on one machine beside other work.

```sh
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-17 --warm-up 20s --duration 15s --check 20 \
  --queries 2000,10000,20000,25000,30000,35000
```

## Against `baseline` and QuestDB

QuestDB 9.3.4 is [tuned as described](../docs/contributing/bench.md#against-questdb), with one copy and no fsync. It ran alternately with
this build, on one machine that ran nothing else.

| queries/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Gridfold, 2,000 | 1.9/13/27 | 1.4/12/27 | 1.4/9.1/20 |
| **Gridfold, 10,000** | **9.7/43/67** | **3.6/20/31** | **3.6/23/52** |
| Gridfold, 15,000 | 19/81/139 | 11/84/136 | 10/88/169 |
| Gridfold, 20,000 | 700/1,810/2,000 | 25/110/134 | 30/367/408 |
| QuestDB, 160 | 16/432/1,430 | 5,960/6,030/6,030, 916 missed | 3,280/4,390/5,570, 1 missed |
| preload, million readings/s: Gridfold, QuestDB | 2.4, 5.0 | 2.5, 5.1 | 2.6, 4.9 |

Gridfold missed no query. QuestDB held a p99 of 2 s only in run 1, up to 240 queries a second. In a closed-loop trial without series or
late rows, it answered 507 queries a second at p99 189, and it is not known why it does so much worse here. So
**the cautious ratio is 20**: 10,000 over 507. 465 of Gridfold's answers and 60 of QuestDB's were checked.

`baseline` is e48499f. It ran alternately with this build on another such machine, with **only 6 minutes preloaded**. That is
a third of the workload's history, so these runs do not count towards the targets.

| queries/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Gridfold, 2,000 | 1.2/9.8/23 | 1.2/9.3/20 | 1.2/8.7/18 |
| Gridfold, 10,000 | 1.6/12/27 | 1.5/11/28 | 1.8/13/32 |
| Gridfold, 20,000 | 4.3/37/79 | 9/45/77 | 6.5/34/51 |
| `baseline`, 2,000 | 2.9/124/367 | 2/29/78 | 2.9/189/408 |
| `baseline`, 10,000 | not ended | 1,150 a second answered | not ended |

Each run had 160 s, in which `baseline` never reached its check. 180 of Gridfold's answers were checked.

```sh
C="--seed $SEED --launcher CHECKOUT/bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-27 --duration 15s"
java -jar peers/target/gridfold-peers.jar $C --peer-only --check 20 --warm-up 40s --peer-rates 160,240,320,410
bin/gridfold bench $C --check 20 --warm-up 20s --queries 2000,10000,15000,20000
bin/gridfold bench $C --check 10 --preload 6m --warm-up 15s --queries 2000,10000,20000    # against baseline
```

## On three machines

Two runs †, each with over 530 million readings preloaded. No query was missed, and 1,598 answers were checked.

| queries/s | run 1 | run 2 | acknowledgement p99 |
| --- | --- | --- | --- |
| 2,000 | 4.5/16/32 | 3.7/12/23 | 30, 24 |
| 10,000 | 6.1/33/55 | 4.5/18/39 | 40, 36 |
| 12,000 | | 5.1/22/43 | 38 |
| 15,000 | 8.6/93/125 | | 60 |
| 20,000 | 13/432/565 | | 57 |

```sh
B="bin/gridfold bench --url $URLS"
$B --duration 30s --queries 2000,10000,15000,20000,2000
$B --duration 20s --queries 2000,10000,12000,2000 --check 20 \
  --drill merge-stop,backlog,dashboards,huge-query,export,watch,backfill
$B --duration 33s --queries 2000,2000,2000,2000    # with one node killed or paused for 8 s in each step
$B --history 24h --preload 1m --window 24h --mix 0,1,0,0 --series 0 --warm-up 20s --duration 15s \
  --queries 200,200,2000 --check 5
```

**TLS and tokens** cost at most a tenth of the CPU, which was within the spread of alternate runs of 0.1.0:
4.5 and 5.5 cores without, and 5.0 and 5.5 with.

## Readings a second

A bulk load with no queries takes 2.3 to 2.7 million a second. Beside 2,000 queries a second, neither of two runs ‡ held
an offer of 2.5 million: they got 2.1 and 2.25. Offers of 3 and 3.5 million got 2.5 to 2.6. No query was missed, at a p99
of 212 to 251.

```sh
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-17 --preload 90s --warm-up 6s --duration 25s \
  --feed 2.5e6,3e6,3.5e6 --check 2
```

## What limits it

- **Queries** are bound by CPU. The search is over half of it, and two fifths of the search is waiting for the
  leaves on a box's edge. Tiles that were born together compact together, which takes about one of a node's
  cores for 6-8 s. Near the limit, a step's p99 depends on whether it meets such a wave.
- **The tail at 2,000 a second** is the collector's pauses of 5-10 ms, about one a second on each node, plus the
  largest series.
- **Readings a second** are bound by CPU, with no one cost above a twentieth.

## Other loads

Beside the full feed and 2,000 queries a second, whose p99 is the last column. They ran once ‡, on one machine.
Those marked * are from 0.1.0.

| load | options | result | query p99 |
| --- | --- | --- | --- |
| 50,000 requests a second of 8 rows | `--rows 8 --connections 1024 --write-timeout 30s --preload 0` | held; acknowledgement p99 47-60 (an earlier build) | |
| half of the rows up to 2 minutes late * | `--late 0.5 --late-by 2m` | held | 19 |
| every row sent twice * | `--repeats 1` | held, on 9.1 cores | 56 |
| a new id for every reading * | `--rotate-ids 5s` | held; 27.5 bytes a reading | 73 |
| a backfill | `--drill backfill` | paced to 728,000 rows/s | 33 |
| 10,000 windows, and 65,536 cells, over everything | `--drill huge-query` | all 36 answered within 2 s | 14 |
| an export | `--drill export` | 214 MB/s | 15 |
| 3,000 watches | `--drill watch` | events 9 late at p99 | 11 |

| interface, with 709 million readings stored † | small | large |
| --- | --- | --- |
| `grid` of the whole fleet's last ten minutes | 16 x 16: 27 | 256 x 256: 260, and as much as GeoJSON; over all time 500 |
| `readings` | a 100 m box: 6 | 3.7 million rows/s |
| CPU to take CSV, JSON, NDJSON, gzipped CSV * | 16 rows: 55, 50, 48, 54 µs | 250,000 rows: 79, 166, 290, 137 |
