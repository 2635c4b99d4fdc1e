# Rewriting an old hour once

## The problem

A profile of 0.4.1 found 0.9 µs a row, over three replicas, that begins after an hour: 333 ns to compact segments as they turn old, and 573 to regroup their hour. At four times the Kestrel feed that is 1.4 cores. The target was 0.3 µs.

## What was built

The slabs and runs of a busy hour now wait, and go straight into its regrouping. A quiet hour is still compacted first: it may wait a day for its regrouping, and has at most a tenth of the rows.
One class divides any sources among new segments. It also dissolves slabs, and [sorts a storm](side-runs.md).

Rows are unpacked with their source's codes. Only then are the ids that occur read, in order, so each page of ids is checked once.

The sample that divides the rows took every 4,096th. That is always the first and earliest of a leaf, which did no harm by place but would in time. Its strides are now uneven.

## The target is missed

`OldHourBench` regrouped one tile's 119 million rows at **280 and 287 ns a row, which is 0.85 µs over three replicas.** It took 336 before the slabs' sensors were put in order of time.
0.4.1's figure is from another machine, and it was not run beside this. So the second rewrite of the disk is gone, but no gain in CPU is shown.

| share | of |
| --- | --- |
| 31% | unpacking the slabs. A new segment's box cuts through their cells, whose times are then read for several segments |
| 28% | dividing the rows, for the slices and again for the overview |
| 30% | writing both sets of leaves |
| 11% | the sample, counting rows and writing files |

None of these was built. The gains are by arithmetic:

| option | µs a row | price |
| --- | --- | --- |
| Slices take the overview's splits, and boxes follow the slabs' cells | 0.65 | uneven leaves |
| One replica regroups, and the others copy its files | 0.35 | a protocol, and a check against the local rows |
| The slabs stay as the slices, and only an overview is added | 0.25 | 12.5 bytes a row for 11.3, and a file that depends on others |

The second [was built later](shipping-old-hours.md).
