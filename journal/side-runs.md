# Side runs, and the storm

## The problem

With the lanes gone, every search reads the late rows from tails and runs. Usually that is 1% of the feed. In a storm it is 96 million rows, car by car, over 20 minutes of a few tiles.
0.4.1 refused 7% and 26% of its queries in that storm.

`LateBench` gives three of the twelve tiles only those rows. All figures are single runs on a busy machine, where the same build's 1% took from 64 to 127 µs. So trust the rows scanned, and large ratios. All builds gave the same answers.

| µs a query; thousand rows scanned | the 1% at 4 x | a storm at 1 x: at its end | 90 s later | ns to add a row; to build it |
| --- | --- | --- | --- | --- |
| as in 0.4.1, with timelines | 130; 75 | 3,082; 1,463 | 2,731; 1,510 | 767; 508 |
| the same with smaller slabs | 118; 57 | 2,243; 1,022 | 1,846; 981 | 784; 550 |
| no timelines, and slabs of a minute at most | 81 to 107; 54 | 2,255; 977 | 1,578; 790 | 710; 434 |
| **slabs by the rate, and full runs divided in time** | 64 to 127; 54 | **687 to 966; 558** | **430 to 521; 371** | 297 to 368; 514 to 607 |

## Thin slabs in place of timelines

A window's end reads every leaf of one slab in the box, so it costs the slab's rows. The box's edge costs the square root of those, in each slab. The sum is least when a slab's span goes with the cube root of the time between rows.
The constant is fitted: at 33,000 rows a second, slabs of 1,048,576, 524,288 and 262,144 rows took 395, 341 and 398 µs.

**Tiles with no hot index lose by this,** as on small nodes. From `StoreBench`:

| µs a query; bytes a row | with timelines | without |
| --- | --- | --- |
| 3,300 rows a second, with a small node's sizes | 195; 13.5 | 260; 11.8. Other sizes of slab took 202 to 268 |
| 33,000 | 263; 13.7 | 418; 12.0. Other sizes took 341 to 469 |

A merge used to unpack one slab at a time, which cannot divide sources that overlap. It now unpacks all, as the account of memory always allowed for.

## Merging runs of the same times

A storm's checkpoints were each half a slab or more, and so were never merged: a tile ended 25 deep. Now four to eight runs that share an instant, and are alike in span and size, are divided anew in time.
The storm's rows are built 2.6 times, and its largest tile ends with nine files. `SideRunsTest` fills 64 segments in 256 checkpoints:

| order | most runs over one instant | builds of a row |
| --- | --- | --- |
| in time, or backwards | 1 | 1 |
| sixteen backlogs, one after another | 5 | 2.5 |
| late by up to a third of all | 10 | 3.7 |
| car by car; random | 11; 13 | 4.3; 4.4 |

Dividing by place was not tried for recent rows: retention and old hours both want time. Merging as soon as searches have paid for it was dropped on paper, since thin slabs already make the ends independent of the depth.

## In a cluster, the store was not the limit

Each is one run of `bench --drill storm --seed 7` on four cores, the load included, with a profiler on. No checked answer was wrong.

| | nodes | change | result |
| --- | --- | --- | --- |
| 1 | three of `4g` on shared cores, 0.25 x | the store alone | 9,077 queries missed, and 30,021 live writes refused |
| 2 | three of `6g` with one core each, 0.2 x | a request is late by its median row | it collapsed too, and was stopped unchecked. The optimising compiler took a third of the CPU |
| 3 | **one** of `10g` with three cores, 0.5 x and a third of its queries | late writes give way to queries | p99 161 and 169 ms in its two minutes, nothing refused, 48 million rows stored in 107 s. The tool called it spoiled, since its one core sent late |

Run 3 differs from run 2 in its nodes as well, so it does not show what the second change gains by itself. **Three nodes of four cores at 1 x were not run.**

- **The storm counted as live.** A request's urgency went by its newest row, and a car's backlog reaches the present. So it shared the live feed's credit and its refusals. An outage of under ten minutes still counts as live.
- **Late writes did not give way to queries.** The feed's pace has a floor of 16 pages a second, which takes all of a core once a row costs 2.5 µs. They now lose their credit at half the wait that slows all writes. Each stream still gets a page twice a second, so a backlog always ends.

In run 3, HTTP and parsing took 23% of the CPU, adding 18, searching 16, compiling 16, sealing and merging 15, and tails' cells 5.
Over half of adding is the look for repeats in slabs. A filter of each slab's sensors would spare most of that for cars that were away. It was not built.

## The 1% still costs too much

It was meant to cost next to nothing. It takes 29% of a search at 1 x, and 38% at 4 x, though the slabs beside it hold a hundred times the rows.
A search reads about 50 leaves at 1.3 µs: 23% is waiting for memory, 18% copying and checking, and the rest is flat. A run has no running totals, so its ends read every leaf in the box.

| tried | µs |
| --- | --- |
| slabs of a minute | 81 |
| slabs of two minutes | 81 |
| leaves of 512 rows | 88 |
| check words by additions alone | within the noise |

On paper, thin slices under an overview would take 65. One second slab for these rows, whose bins close a minute later, would take about 25. That is a lane again, though only one, and [slabs for runs](slabs-for-runs.md) were built instead.
