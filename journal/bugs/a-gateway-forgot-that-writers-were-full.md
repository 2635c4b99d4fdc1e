# A gateway forgot that the writers were full

**Found by** `WriteCreditTest.itDoesIfNoCheckpointKeepsTheDiskToItself`, after [the beat](../one-beat.md), the reused logs and the new store.

**How it showed.** With 150 ms for every sync and three times the feed that such disks take, 179 writes got 503 in place of 429.

**Cause.** A gateway [recalls a batch that is out of time](slow-disks-leave-writes-in-doubt.md) only within 5 s of a writer's turning one away. But a recall takes the batch back after 1 s, before
its writer would turn it away. So the rule removed its own evidence, and was off from the fifth second until a writer next gave a batch up, up to 2 s later. In the trace that gap met the first checkpoint,
and batches were recalled only at an age of 1.5 to 2.1 s, when they were already in chunks. Which of the three changes made the two meet more often was not traced.

**Fix.** A recalled batch that an open stream's writer gives back now counts as turned away, since it had found no credit there. This was [tried before](small-chunks-starve-in-full-cuts.md), and did
not help against a stream that starved.

| seeds 1 to 16 | seeds with a 503 | 503s |
| --- | --- | --- |
| 9172b80b, before those changes | 2 | 125 |
| 03cb3c8d, after them | 8 | 672 |
| with the fix | 3 (6, 8 and 14) | 297 |
| and each node's checkpoint due at an age of its own, which was not kept | 4 | 493 |

The last left the results of 11 seeds as they were, those three among them. So it is probably not a tile's age that starts the files' syncs there.

**What is left.** At about 15 s the gap between cuts grows from 300 ms to 450 and 600. A cut's size is bounded, and the credit was earned at the quicker pace, so a batch that entered a chunk within its
first second can need over 2.5 s more. A chunk cannot be withdrawn. That is part of the known issue of `moreThanSlowDisksTakeGets429`.

**Cost.** None measured: 7,600 to 9,300 writes were stored in the counted time, and 7,700 to 10,200 before.

## A bound that grows: tried, and undone

The leader multiplied a cut's bound by its last commit's time over `behind`, if that was above 1.

| | a fixed bound | one that grows |
| --- | --- | --- |
| seeds with a 503, where syncs take turns | 19 of 99 | 3 of 100 |
| rows stored in the counted time, for a seed | 88,000 | 144,000 |
| `slowDisksOnEveryNodeStillStoreTheUsualFeed`, seed 1 | passes | **95 writes in doubt** |

That test probably fails because more rows bring the first checkpoint into its 12 s. Where a checkpoint keeps the disk to itself, a like bound left 297 to 880 writes in doubt on three seeds of three.
The two traced seeds of the three failed after a checkpoint had doubled the gap between cuts. So the cause that is left is that all replicas make their many syncs at once, and the bound can come back once that is mended.
It would not help the real script, whose 70,000 rows a second fill no cut.
