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
