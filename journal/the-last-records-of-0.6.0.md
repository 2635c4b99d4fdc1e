# The last records of 0.6.0

## The problem

No independent record of this release had come near 1 x. [The longest](a-record-of-half-an-hour.md) had 21,000 rows a second, since its checker keeps every row in memory.
So the code that only a full feed reaches with default thresholds was checked by `bench` alone, on about a hundred answers a run.

## The method

| option | verdict |
| --- | --- |
| `bench` supplies the bulk, and the varied recorder runs beside it | The independent checker would see 2% of the rows, in tiles of their own |
| Scan all rows for each answer | 240 million rows a window, so a few thousand answers in the time that there is |
| **A new recorder whose rows follow from their batch, and a checker that makes them again three million at a time** | Chosen: [`experiments/record`](../experiments/record/README.md). It sorts each group along a curve and adds up whole runs, at about 3 ms an answer |

That checker is a small index itself. So it also works out about 120 answers from every row, with no index, and judges one answer in a hundred again with a figure changed.
[The list of promises](the-promises-of-0.6.0.md) says how each is checked.

## The question for separate machines, written before the run

Do the promises hold for 30 minutes at 1 x with default thresholds, through kills, pauses, an empty disk, floods, erasures, a partition and a loss of power?
One machine cannot lose power, and has neither the cores nor the disk for this beside the CI. The smallest cluster is three servers of four cores, and one machine of eight for the load and the check.
