# A window's two ends

## The problem

`now-10m` cuts through a slab, and a sliding series cuts through twenty. Every leaf of that slab inside
the box must be read, so the cost grows with the box's area, where its edge costs only its perimeter.
The first store had 2-million-row slabs and took 1.1 ms for the mean Kestrel query; a series over a
region took 0.3 s.

## How it was measured

`experiments/store` holds 19 minutes of the Kestrel feed in a node's 12 tiles. For comparisons, four
variants ran side by side, a core each, on 2 of the 12 tiles, with query cost multiplied by 6. The
figures are CPU time in microseconds. The machine (AMD EPYC, AVX-512) was saturated by other work: one
setting gave means from 235 to 389 in different rounds, and cores differed by about 15% within a round.
So compare only within a table, and ignore small gaps. Every variant gave the same digest of answers.

## Layouts of time

| leaves of 1,024, slabs of 524,288 | mix | new boxes | saved series | bytes a reading |
| --- | --- | --- | --- | --- |
| time as plain bit planes (951bfd8) | 354 | 685 | 1,208 | 10.79 |
| rows in time order, times as Elias-Fano ranks (9ceff40) | 328 | 651 | 1,072 | 9.76 |
| the same, all runs in one batched descent (b15d70e) | 306 | 612 | 1,006 | 9.76 |
| the same, with no remembered totals | 578 | 665 | 1,593 | 9.76 |

Ranks were expected to halve the cost of an end. They gave a tenth, which is within the noise, because
the leaf's values must still be fetched. They stay for the byte that they save.

## Thinner slabs, with remembered totals

| rows in a slab (seconds of a tile) | mix | new boxes | saved, one window | saved series | regions |
| --- | --- | --- | --- | --- | --- |
| 131,072 (4) | 371 | 1,017 | 63 | 368 | 2,615 |
| 262,144 (8) | 272 | 660 | 60 | 511 | 3,362 |
| **524,288 (16)** | **235** | 463 | 65 | 782 | 5,102 |
| 2,097,152 (63) | 432 | 488 | 155 | 2,686 | 19,041 |

This was the real gain. Thin slabs move the cost to the box's edge, as the first sketch found, but for
a repeated box the edge of every whole slab is remembered. New boxes cost the same at 16 s and 63 s, so
the cache hides nothing. Remembering the runs in memory too (b061273) took saved windows from 80 to 53.

Thin slabs are wrong for a day-long window, so segments an hour behind the newest rows are rebuilt as
one slab.

## Leaf size

| rows in a leaf | mix | new boxes | regions | bytes a reading |
| --- | --- | --- | --- | --- |
| 256 | 410 | 670 | 13,181 | 10.14 |
| 512 | 308 | 541 | 8,695 | 9.88 |
| **1,024** | 320 | 638 | 6,792 | 9.76 |
| 2,048 | 303 | 648 | 4,744 | 9.72 |

The mean is flat from 512 up. Larger leaves shorten the tail and cost new boxes, and finding a repeat
reads a whole leaf.

## Where it stands

The goal was a mean of 150 µs. On all 12 tiles the
mean is 423, and it is missed. New boxes are 59% of that, and series 38%.

## Not built

- **Values kept again in time order in mid-sized cells.** By arithmetic it would cut an end's cost about
  five times, and add 2.5 bytes a reading, past the limit of 12. Dropping the leaves' own times in favour
  of a leaf number in that order would just fit. It was built later, as [timelines](timelines.md).
- **Summaries for each second.** An end falls inside a second, whose rows lie in every leaf.

## Wrong guesses

A leaf was expected to cost 150 ns. It costs 300 ns in the cache on this machine, of which the vector
kernels take 35, and two to four times that from memory. Waiting for memory is a third of a query even
with each batch's lines fetched together.
