# One memory account

## The problem

The launcher, the process and the store each divided what they were given, in fifteen places. At `--memory 13g` the limits came to about 5.5 GiB, in a heap of 3.8.

## Options

| option | verdict |
| --- | --- |
| a heap as large as the old limits | The hot index would lose 1.4 GiB, and no longer hold a series of ten windows |
| shares that borrow from each other | Every cache would have to report and to shrink on demand. Not built |
| shedding when the heap is measured to be full | It cannot be simulated, and acts a collection too late. Not built |
| **fixed shares of what the requests leave** | One table, `HeapShare`, and a test that it adds up |

The requests keep their size, since the API states it. The other shares kept their proportions, but for unsealed rows, which gained a quarter, and exports and peers, which lost.

| `memory-bytes`, in MiB | 512m | 1g | 4g | 13g |
| --- | --- | --- | --- | --- |
| before | 96 | 438 | 2,823 | 2,823 |
| now | 95 | 259 | 1,401 | 2,037 |

So a node of 4g seals at 263 MiB of tails, not 403, and its young segments are smaller. That was not timed.

The launcher asks a second JVM for the heap's size, which takes 50 ms. Doing so showed that the largest request had become 0.4% smaller than in 0.3.1, which is mended.

Under a flood the live heap at 13g was 1.8 to 3.1 GiB. The account counts no builder's scratch arrays for the hot index, and no tail that only an old version holds.

## What threads keep

After slabs were packed, `LimitsIT` failed: with every dataset deleted, a node of 512m held 27.3 MB, where it had begun with 9.0 and may keep 16 MiB more. The first suspects were the new page readers and the array that the transport keeps for frames. A heap dump cleared both:

| holder | MB |
| --- | --- |
| `BuildScratch`, 2 threads, with room for about 32,000 rows each | 4.9 |
| the table of remembered totals | 3.1 |
| `cell.Scratch`, 12 threads | 1.6 |
| `PieceCells`, 4 threads | 1.6 |
| the Raft log | 1.5 |
| `SearchScratch`, 4 threads | 1.5 |
| `ChunkScan`, 6 threads | 1.0 |
| the array for frames | 0.25 |
| page readers, whose copies are off the heap | 0.02 |

| option | verdict |
| --- | --- |
| dropping the build scratch at fewer than 65,536 rows | A small node with such heads would make the arrays anew for each. Not built |
| holding the searches' scratch softly | It is much smaller for each thread, and every search would pay for the reference. Not built |
| **holding the build scratch softly**, like the seals' workspaces | A fold reads the reference twice. That was not timed |

The three nodes' dumps then came to 20.4, 22.3 and 24.1 MB, against a limit of about 25.7. The test clears soft references at once. A node in use keeps the arrays until its heap runs short or they have long been unused.

That was not enough: the test still failed two runs of six. In a later run the nodes kept 14.4, 9.8 and 13.0 MB. On the first, 3.5 MiB were the threads' search buffers, 3.1 the table of remembered totals, and 0.5 deleted replicas that the scrubber had yet to pass. How many threads have searched, and whether the table is made, is a matter of chance. The buffers and the table are now held softly, and the scrubber drops retired replicas at once. The reference that each search now reads was not timed.
