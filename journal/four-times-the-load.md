# Four times the load

The target for the new store is 4 x Kestrel on three nodes of four cores and 16 GiB. 0.4.1 holds 1.5 x. **4 x is not held** by the commits on this page. [A later entry](getting-into-four-times-the-load.md) goes on from here.

Each run had a machine to itself (32 cores of an AMD EPYC, one disk for all three nodes), with all but 52 GiB of its memory taken by a ballast:

```sh
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --retention 21m --seed SEED ...
```

## Exploring

These are single runs, with async-profiler on one node for under a minute. None reached its check of the answers.

| run | commit | options | result |
| --- | --- | --- | --- |
| A | a draft of 45d24c34 | `--scale 4`, seed 731102 | The preload took 1.55 million rows a second on 9.8 cores, less than the feed makes. Twelve fronts did not fit their share of the heap, so slabs ended early and were dissolved |
| B | 49917f0a, with more heap for the fronts | `--scale 4 --preload 6m --warm-up 30s --duration 7m`, seed 731201 | Preload at 3.2 million on 9.3 cores. It collapsed as the 8,000 queries a second began, and had not recovered seven minutes later |
| C | 55f7b19d | `--scale 3 --preload 690s --queries 1500,6000,6000 --warm-up 10s --duration 30s`, seed 731301 | Preload at 2.9 million on 7.4 cores. The first 10 s of 1,500 queries a second had p99 4.3 s. The next step had p99 41 ms, but acknowledgements at p99 594 ms and 25 refusals. Time ran out in the step of 6,000, on 7.1 cores |

A history is the preload plus the time that loading takes. From B on the preload was shortened so that a run fits 15 minutes: a whole one at 4 x needs 4 million rows a second for that.
B's queries began with 13 minutes stored, and C's with 20. In B's collapse, writes were sent again out of order, and 41% of the rows became side rows, against 1% before.
The generator's memory also grew from 1 to 8.3 GiB, which cut the three nodes' page cache from 11 to 4 GiB. So B's later minutes are worse than real machines' would be.

## Three runs at 2.5 x

Commit 49d989fd, with `--scale 2.5 --preload 12m --queries 1000,5000 --warm-up 20s --settle 10s --duration 60s --check 15`. The whole feed runs throughout.
The queries come at a fifth of their rate for 90 s, which is **kinder than the usual start** straight into the full rate. The last minute began with 18.7 to 19.2 minutes stored, and the retention had dropped nothing by its end.

| seed | 731401 | 731402 | 731403 |
| --- | --- | --- | --- |
| preload, million rows a second | 3.23 | 3.45 | 3.29 |
| first 20 s of 1,000 queries a second: p99; acknowledgements' p99, in ms | 602; 1,020 | 23; 52 | 101; 590 |
| a minute of 1,000: the same | 28; 59, held | 90; 158, **not held** | 1,810; 23,100, and **35,107 attempts to write refused** |
| a minute of 5,000: p50, p99, p99.9 | 1.7, 26, 57: held | 1.5, 25, 56: held | 3.1, 49, 216: **not held** |
| its acknowledgements' p99 | 54 | 58 | 89 |
| its cores; µs of search a query | 5.85; 424 | 5.59; 349 | 7.28; 565 |
| bytes of disk a copy; with buffer and logs | 9.19; 10.2 | 9.12; 9.74 | 9.17; 9.77 |
| bytes of memory a reading, in all | 21.6 | 22.3 | 21.8 |
| answers exact, within bounds, wrong | 82, 0, 0 | 99, 0, 0 | 106, 14, 0 |
| seconds that the machine's cores waited for the host's | 7 | 1 | 77 |

**So 2.5 x is not shown to be held either:** two of three full minutes were, and no run was within the limits from its first query to its last. The third run's host was busy, which may explain it.
That does not explain the second's lighter minute, in which the nodes wrote about 300 MB a second, against 180 later. Joins are a guess.

0.4.1 was not run beside these, and nothing ran for 30 minutes.

## One storm at 1 x

Commit 49d989fd, seed 731501, with `--scale 1 --preload 17m --retention 30m --warm-up 30s --duration 0 --drill storm --recovery-time 5m --check 10`. The cores waited 106 s for a busy host's.

All 96 million late rows were stored after **210 s**, which misses the target of 120. No query or live write was refused. The four minutes had p99 135, 133, 113 and 92 ms, within the target of 200,
and acknowledgements p99 143 ms at worst. It took 8.7 cores, and a query's search 2 ms. All 53 checked answers were exact.

The first 30 s of queries, before the storm and with their two untimed seconds, had p99 270 ms and a maximum of 999. Everything fitted in memory, so cold code alone probably costs that much.

## The profile

Per cent of one node's CPU. The rows overlap a little.

| | B's preload | B's collapse | C, at about 5,400 queries a second |
| --- | --- | --- | --- |
| searches | | 23, of which 15 on the HTTP loops | 37, nearly all on the HTTP loops |
| copying and checking pages | | 9 | 1 |
| `Prefetch` and `willNeed` | | 9 | 4 |
| folding | 30: `Head.add` 12, closing bins 10, numbering sensors 7 | 4 | 10 |
| `Contents.add` | 16, of which `Repeats.seek` 7 | 22, of which 14 | 6 |
| checkpoints | 12, of which `HeadFile.write` 5 | 13, of which 11 | 4 |
| parsing | 7 | | |
| collector | 10; pauses of 72 ms a second, and up to 112 | 7; 43, and up to 326 | 4; 18, and up to 14 |
| compilers | 4 | 12 | 2 |

In A the collector took 16%, with 3.2 of 3.9 GB in use after a pause, dissolving 12% and beginning slabs 10%. One node fell so far behind that it copied twelve tiles.

## The roofline at 4 x

These are projections from the runs above.

| | needs | has |
| --- | --- | --- |
| cores | about 9.2: in proportion to the two quiet runs at 2.5 x | 12 |
| memory | 8 bytes a copy: 7.7 GB a node for ten minutes, and 14.6 for the 19 that a series asks for | a pool of 8.6 GB, and 3.7 GiB of page cache |
| disk | about 60 GB for 21 minutes | 80 GB |
| writes | about 90 MB a second a node | at least 230, seen in B's preload |

The mean cost fits, if each tile's older minutes are in memory on fewer replicas. What fails is the passage into the load: in C the first searches took 6.4 ms each, while 4.5 cores were idle and the disk
read 208 MB a second. Searches then took 9.6 seconds a second on 7.5 cores in all, so they were waiting. That they waited for the disk, on the loops that also take the writes, is likely but not proven.

## What to try next

1. Profile the first ten seconds of queries by wall time. Keep a search that must read a file off the HTTP loops.
2. Ask a few queries during the preload, to tell cold code from a pool that holds the wrong minutes.
3. Shed queries before live writes. A feed that falls behind turns into side rows, which cost more, so it stays behind.
4. Make `HeadFile.write` copy columns and not build rows, and `Repeats.seek` unpack fewer sensors. Both grow in a collapse.
5. Run 0.4.1 and this store alternately at 1.5 x, and 2 x, 2.5 x and 3 x for 30 minutes, through trims and an hour's end.

A fresh virtual machine took 331 s to touch 118 GiB from one thread. Sixteen processes touched 112 GiB within the 100 s of a build, after which the ballast took 9 s.
