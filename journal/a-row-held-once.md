# A row held once

## The problem

A recent row lived three times on each replica: in a tail for up to 30 s, in the hot index, and in a segment with a k-d tree of its own.
That took 45 bytes of memory over the cluster and 15 to 20 of disk a copy. Over three replicas, tails and repeats cost 226 ns a row, folding 584 and sealing 588.
A restart rebuilt the index from the segments, at over 200 ns a row. Late rows went to up to sixteen lanes, whose slabs pushed the live ones out of memory:
in a storm at 1 x, 7% and 26% of the queries were refused.

So a head and a slab became the only holders of an on-time row, and the lanes went. This entry is about the life of a row around them.

## The decisions

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who chooses a row's way | the folding job. Every row first joins one list of arrivals | the writer, by a frontier under the lock. It saves a copy of the late 1%. But the kept pieces need all new rows in one order, a checkpoint needs the head at exactly one cut, and a head must be able to give rows back. Each would have been a protocol between two threads |
| repeats of on-time rows | the Bloom filters that the tails had, kept until their rows have left the head. One row in a hundred then reads one part of the head | each sensor's latest time. It is free for Kestrel, but a fleet that reports every 5 s and is up to 15 s late has most rows out of order. It also puts the table of sensors on the writer's path, where a query waits |
| sensors' codes | one table for each slab, owned by the folding job. A new slab keeps only the head's sensors, in their old order, since the table guesses that sensors come in the same order again | one table for each span of 9 minutes. A small node has dozens of slabs in a span, and ids that never repeat would have had no way out |
| the head's file | whole rows with their ids, as in a backup, at 34 bytes each | codes that refer to the parts. A head has each sensor about once, so it saves little unless it shares the slab's ids, and then damage to one file takes two |
| a quiet tile | its front ends at the first checkpoint that finds few new rows, and a tile with a head gets checkpoints without any | keeping the head's file. A start would then read one for each of thousands of closed tiles |
| overlapping slabs | none: a front begins only in a gap | allowing them. A load that passes over the same hour many times would make a slab each time, and every row would be sought in them all |
| the front in a storm | times more than 16 s before the open bins are not sampled | the median of all times, as before. With twenty late rows for each live one, that front stood ten minutes back |

None of the losers was built, so the reasons in the last column are arguments and not measurements.

## What went wrong

- The first run lost every sensor: the head's inner loop copied four columns of five. The brute-force tests showed it as repeats that counted twice.
- A lost head heals by itself, since the next checkpoint writes another. Two simulated tests that deleted a tile's files just after a write then found nothing to repair.
- Replicas of one tile differ far more in size than they did. In the simulation's tiny sizes one had 132 kB of slabs while its peers, whose slabs had turned old, had 580 kB of segments.
- A copy that is outrun fetches a slab twice if its peer joins it meanwhile, as it did a compacted segment.
