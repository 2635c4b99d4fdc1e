# Giving QuestDB a fair go

## The problem

An earlier, closed-loop trial gave tuned QuestDB 507 queries a second at p99 189 ms on twelve cores,
with no late rows and no series. A ratio needs both stores under one load, so the `peers` module puts
the same tuning (64 tables by place, a rollup on each) behind Gridfold's generator.

## What was tried

Late rows first went into the same tables. At a quarter of the scale, with no queries, on a shared
machine, the tables then stayed 8 commits behind and the rollups up to 15, and the writers' stacks
were all in out-of-order partition copies. That version was never committed. With late rows in eight
tables of their own, in order of arrival, it stays 1 or 2 commits behind at full scale.

Full scale, e6e610d, 12 cores of an idle AMD EPYC, about 500 million readings (loaded at 4.5 to 5
million a second), 15 s steps after 60 or 70 s of warm-up, one run for each row. Each cell is queries
a second: p99 in ms.

| set-up | | | | |
| --- | --- | --- | --- | --- |
| 24 connections | 160: 1,470 | 80: 350 | 40: 375 | 10: 261 |
| 10 connections | 160: 660 | 80: 297 | 40: 336 | 10: 261 |
| 10, workers sleep 1 ms | 120: 692 | 60: 289 | 30: 266 | 7.5: 416 |
| 10, workers never sleep | 120: 471 | 60: 348 | 30: 257 | 7.5: 165 |
| 24, no series, no late rows | 160: 261 | 85: 195 | 40: 177 | 10: 377 |

The first, second and last runs each checked 100 answers, all exact. The other two were cut off before
their check.

## What it shows

No run met p99 <= 50 ms. On the whole workload one step met 200 ms, on about 100 queries, which is
luck. The rate hardly matters: a city box takes about 50 ms at the median and a region box 100 to 400,
and these set the p99. The guess that sleeping workers slowed it at low rates was wrong.

These medians are two to five times the earlier trial's, even without series and late rows, and the
cause was not found. Rates above 160 were not tried. So the earlier 507 remains the safer figure to
compare with, and the module also searches at p99 <= 2 s, which measures capacity. Ten connections are
the default, as they gave half the p99 of 24 at the highest rate.

## Both stores in one run

Three searches take an unknown time, so `--peer-rates` was added. At 4c68ecd, QuestDB and then Gridfold
ran with one seed on the same twelve cores of a 32-core AMD EPYC VM, three times, with 19 minutes
preloaded and steps of 15 s. Nothing else ran in the VM, but its host had other tenants: in runs 1, 2
and 3 its processors waited 4, 216 and 479 s for the host's, beside about 7,000 s of work. It is not
known which steps that fell on.

```sh
C="--seed $SEED --launcher bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-27 --duration 15s"
java -jar peers/target/gridfold-peers.jar $C --peer-only --check 50 --warm-up 40s \
  --peer-rates 80,160,240,320,410,520
bin/gridfold bench $C --check 20 --warm-up 20s --queries 2000,10000,15000,20000,25000,30000
```

Each cell is p50, p99 and p99.9 in ms. A missed query counts as 6 s.

| store, queries/s | run 1, seed 25925 | run 2, seed 13120 | run 3, seed 29604 |
| --- | --- | --- | --- |
| QuestDB, 80 | 14.5, 684, 1,320 | 10.7, 508, 1,230 | 16.9, 918, 2,090 |
| QuestDB, 160 | 299, 1,380, 2,260 | 35.8, 594, 1,030 | 106, 881, 1,700 |
| QuestDB, 240 | 4,260, 5,670, 6,030; 9 missed | 1,520, 3,180, 3,490 | 2,850, 4,390, 5,080 |
| Gridfold, 2,000 | 1.2, 10.1, 24.2 | 3.8, 27.9, 48.6 | 1.8, 16.9, 33.3 |
| Gridfold, 10,000 | 2.8, 20, 38.1 | 4.8, 28.7, 46.8 | 8.1, 80.4, 132 |
| Gridfold, 15,000 | 165, 1,470, 6,030; 1,319 missed | 42.2, 471, 6,030; 244 missed | 1,250, 2,850, 6,030; 861 missed |
| Gridfold, 20,000 | 204, 922, 1,050 | 590, 3,160, 6,030; 523 missed | 2,720, 6,030, 6,090; 17,641 missed |
| Gridfold, answered a second of 25,000 and 30,000 | 25,000 and 26,700 | 8,720 and 8,630 | 14,100 and 15,100 |
| preload, million readings/s: QuestDB, Gridfold | 5.18, 2.53 | 5.34, 2.55 | 5.01, 1.97 |
| answers checked, all exact: QuestDB, Gridfold | 50, 263 | 50, 220 | 50, 217 |
| Gridfold at p99 <= 50 over QuestDB at p99 <= 2,000 | 62 | 62 | 12.5 |
| both at p99 <= 2,000 | 125 | 94 | 62 |

The rates are far apart, so the ratios are coarse. QuestDB's limit lies between 160 and 240, which makes
62 "at least 41", and run 3 tried nothing between 2,000 and 10,000. QuestDB loads twice as fast.

QuestDB used 10.6 to 10.9 cores already at 80 queries a second, and 11.6 at 240; how much of that is
the feed, and how much is workers that spin, was not measured. It is still well below the closed-loop
trial, so the cautious ratio remains 10,000 over 507, about 20, which held in two runs of three.
