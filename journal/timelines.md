# Timelines, and what a search really pays for

## The problem

10,000 queries a second had a p99 of 16 ms in one run and 700 in another, and a regression was suspected.
There was none: the same commit gave 16 ms again on a quiet host. The search is bound by memory, and the
same binary took from 246 to 395 µs a query within one hour, as the host's other tenants came and went. So
the goal became slack, and that meant reading less.

Counters in `experiments/store` (12 tiles, 19 minutes) showed what the mean query reads: 170 leaves on the
box's edge, 146 leaves that only a window's end crosses, and 107 blocks of cells. That is 19,750 cache lines.
Leaving steps out, one after another, divided its 346 µs:

| descending | fetching leaves | copying and checking | masks and sums | minima and maxima |
| --- | --- | --- | --- | --- |
| 64 | 160 | 40 | 48 | 34 |

In C, a batch of random blocks of those files cost 20 ns a block, and 4.5 ns a line on one core but 8 to 11
on twelve.

## Layouts

Four of the 12 tiles, scaled up, in µs of CPU. Each row was run once, and all gave the same digest of answers.
Extremes were already found by vectors here.

| leaf, slab | timelines | mix | new boxes | saved series | series over a region | bytes a reading |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024, 524,288 | no | 248 | 501 | 921 | 30,000-45,000 | 9.73 |
| **1,024, 1,048,576** | yes | **189** | 376 | 674 | 9,000-13,000 | 11.38 |
| 512, 1,048,576 | yes | 205 | 392 | 791 | 14,000-20,000 | 11.66 |
| 512, 2,097,152 | yes | 232 | 361 | 1,158 | 24,000-36,000 | 11.73 |
| 256, 2,097,152 | yes | 292 | 427 | 1,578 | 36,000-59,000 | 12.17 |

A timeline (14606af) is a second set of children for a parent of leaves, split by time, so the search, the
leaves' encoding and the checks are all the old ones, and old segments need no second reader. It costs 1.65
bytes a reading, which is paid only for the last hour.

Weighed on paper and not built:

| option | why not |
| --- | --- |
| summaries for each 64 rows of a leaf | 0.25 bytes, and about the same gain in the mean, but it needs a new leaf encoding, and a region still costs by its leaves |
| a leaf's number in the timeline, in place of the leaf's own times | saves 0.5 bytes, but every leaf on an edge then depends on its parent |
| a timeline for each repeated box, in memory | its size follows the box's area: over 100 MB for one slab of the saved districts |

## Fetching

| change | result |
| --- | --- |
| touch lines by address in one flat loop, not through each segment | a block of 4 lines 107 to 43 ns, of 16 lines 177 to 138. Kept |
| one pass for both bounds of a coordinate, no division in opening a leaf (20f204f) | planning 34 to 25 µs, leaves 92 to 83. Kept |
| copy and check in one vector loop | 413 µs against 377 |
| the same, touching only each block's ends first | 489 |
| touch every second line, or every fourth | 290-330 against 246 |
| fetch a leaf or three ahead of the one being added | 270-296 against 248-302: noise |
| merge 4 or 6 runs in memory in place of 16 | 236-296 against 267-272: noise |

With twelve threads at once, the mean query on all 12 tiles went from 377-413 µs to 246-275.

## Wrong guesses

Smaller leaves were expected to win once ends were cheap, since they read less. They do: 13,000 lines at 1,024
rows, 10,600 at 512 and 9,700 at 256. But a leaf costs about 260 ns whatever its size, and the totals were 260,
290 and 330 µs. The profiler also misled: a loop with no calls in it is charged to whichever method follows,
so the timings above come from clocks around each phase.

The first version gave a piece its parent's bounds and no coordinates. The brute-force tests caught it at
once, in the path that unpacks a leaf row by row. A piece is now a leaf on one point, which needs no special case.
