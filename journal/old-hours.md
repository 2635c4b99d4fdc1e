# Old hours that serve short windows too

## The problem

[Regrouping by place](thirty-days.md#long-windows) made long windows cheap, and short ones over old readings up to 29 times dearer than in 0.3.1.
History must be no slower than it was, at about 10 bytes a reading, and a box over 30 days must still read few trees.

## Why one tree cannot do both

Let a box hold `n` leaves of an hour, and let the hour be cut into `k` slices. A whole hour reads `4 sqrt(n k)` leaves on the box's edge. A short window
reads `2 n / k` at its ends, and the edge of each slice that it meets. 0.3.1 has `k` = 37, which is near the best for ten minutes. By place has `k` = 1.

| option | bytes a reading | verdict |
| --- | --- | --- |
| by time, as 0.3.1 | 9.85 | 25,000 trees in 30 days |
| by place (41ebc75) | 8.00 | below |
| by place, with timelines | 10.36 | Measured earlier: ten minutes still cost 3 to 5 times as much. A band of leaves inside the edge has no timeline that fits it |
| slices of 7 or 15 minutes, with timelines | about 10.4 | On paper 1.2 times the leaves for ten minutes, and long windows gain only 2 or 3 times |
| by place, with totals for each 64 rows | about 8.3 | On paper: 17 times the leaves at the ends, each at a quarter of the cost |
| slices within each district, and no more | 7.8, by subtraction | As 0.3.1 for every window, so no gain for long ones |
| **slices, and an overview by place** | **11.33** | Chosen. The only one with no slower query and few trees |

## What it costs

`RivalsBench` ran each build on its own copy of two tiles (247 million Kestrel readings), in turns in one process on a busy machine. Every answer was equal.
Mean µs of CPU. The third column is from another run, as a multiple of 0.3.1 in that run.

| | 0.3.1 | slices and overview | by place |
| --- | --- | --- | --- |
| 0.3-1 km, ten minutes | 122 | 105 | 1.6 |
| the same, a saved box | 37 | 36 | 4.5 |
| the same, exported | 6,622 | 4,832 | 0.8 |
| 1-5 km, ten minutes | 318 | 318 | 6.8 |
| the same, a saved box | 175 | 178 | 15 |
| 1-5 km, one minute | 142 | 145 | 17 |
| 1-5 km, ten windows | 865 | 807 | 6.6 |
| 5-40 km, ten minutes | 711 | 705 | 18 |
| 5-40 km, one minute | 479 | 453 | 29 |
| 5-40 km, a heat map | 12,875 | 10,908 | 2.1 |
| the whole hour: 0.3-1 km | 509 | 52 | 0.17 |
| 1-5 km | 734 | 94 | 0.22 |
| 5-40 km | 1,603 | 195 | 0.22 |

**The bytes miss their target, by 15%.** Bits a row:

| | longitude, latitude | value | time | sensor | dictionary | cells |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 32.9 | 10.1 | 8.4 | 18.1 | 8.5 | 0.7 |
| slices | 32.6 | 10.0 | 8.6 | 9.5 | 0.4 | 0.7 |
| overview | 18.1 | 9.6 | 0.1 | | | 0.7 |

A district has few sensors, which saves 12 bits, and naming an earlier row saves 4.5 more. Sorting the overview's leaves by a coordinate saves about 8. Values with more decimals are paid for twice.
Two ways to about 10.5 bytes were weighed and not built. One stream of sensors for 16 leaves would make small exports dearer. A timetable that finds a sensor from its time
modulo 5 s works only because the generator is exact to the millisecond.

## Steps

| step | effect |
| --- | --- |
| at most 32 slices, in one block | Boxes of 5-40 km were 9 to 22% dearer than in 0.3.1, whose segments were thinner. With up to 64, in groups of eight, they are level |
| a saved box remembers each slice | Without it a saved box costs as much as a new one, as by place |
| no `madvise` for a file that is all in memory | Level with 0.3.1, until a cold run left the files 93% in memory, and short windows cost twice as much again |
| none for a page that was fetched within a minute | 4 to 37% dearer on those files. They had come back in pages of 4 KiB, while 0.3.1's were still as written, so that is not a like comparison |

## The last hour

A window that ended 20 to 60 minutes ago reads segments of a million rows, where 0.3.1 had merged them by threes. Each has a slab of late rows, which costs a search about 3 µs.

| ten minutes, mean µs | 0.3.1 | now |
| --- | --- | --- |
| 0.3-1 km: new, saved | 164, 18 | 241, 26 |
| 1-5 km | 344, 68 | 377, 77 |
| 5-40 km | 751, 167 | 770, 171 |

**That is about a sixth more on Kestrel's mix, and it stays.** The same code on 0.3.1's files is level, so merging would mend it. But a merge takes 0.26 s for each segment, which pays only after some 100,000 searches of it.
Looking up segments by time in one array saved about 9 µs a search, and is in these figures. Leaves of 128 rows for the late rows saved 4%, and were dropped.
