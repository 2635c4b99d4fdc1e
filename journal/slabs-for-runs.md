# Slabs for runs

## The problem

The late 1% of the rows took [29 to 38% of a search](side-runs.md#the-1-still-costs-too-much). A new profile at 4 x gave runs and side tails 32%. Runs are also read through the page cache,
from which a node of 16 GiB evicts them under the feed's writes, so a search could wait for the disk on a loop that serves clients.

## The options

Only the last was built. The others' figures are arithmetic.

| option | verdict |
| --- | --- |
| a second slab that takes late rows, and closes its bins a minute later | about 25 µs. But it needs its own head, files, checkpoints and search for repeats, and does nothing for a storm or a quiet tile |
| one slab in memory for all a tile's runs, built again at each checkpoint | 1.6 million rows every 15 s in twelve tiles is a fifth of a core, to save a sixth |
| the same, extended bin by bin | one row from before its end makes it stale, and the newest runs gain an edge in time |
| a fast path for plain boxes in a run's leaves | half of the cost at best, and the pages are still read |
| **a slab in memory for each run** | chosen. A run never changes, so neither does its copy. No format, writer or search is new, and every kind of question gains |

A copy is built once searches of the run have cost about as much as building it, so a storm's short-lived runs cost at most about twice what they would have.
Nothing tells it when a merge has replaced its run: it goes unused, and is dropped for that.

## Results

`StoreBench -Dcars=8000000 -Dsample=12 -Dthreads=1 -Dqps=4000 -Dlive=150`: one run of each, side by side on a busy Intel Xeon, with equal digests. Shares of the profile are surer than the times.

| mean µs | all | new box | new series | saved box | saved series | runs and side tails |
| --- | --- | --- | --- | --- | --- | --- |
| before | 257 | 376 | 1,030 | 102 | 869 | 32%, in another run |
| with copies, built after a leaf for 8 rows | 218 | 309 | 870 | 93 | 717 | 9% in copies, and 14% outside |

The tile's copies took 13 MiB beside 1,254, and building them 4% as much CPU as the searches. Runs that had yet to pay took most of the 14%, since remembered totals make them pay slowly. So the price was halved.
On a [real node](the-cost-of-a-query.md) the copies then took 13% of the searches, side tails 5%, and runs under 1%.

The copies cost more than the 1% of the rows that they hold, because a window meets about five of them, and each costs a chain of cache misses however few rows it has.

## Paying first was wrong for the usual side runs

Three nodes of 16 GiB at 4 x, with 19 minutes stored, collapsed as their queries began: a search took 4 ms, with 380 MB of reads and 10,000 major faults a second. The side runs had left the page cache
during the preload, before any query could pay for their copies. So a recent side run now gets its copy as it is written, and keeps it. A storm's runs must still pay.

Not measured: a storm, a pool that is short, and other sizes of leaf.
