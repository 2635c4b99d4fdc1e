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
- A node of 512m ran out of heap in 40 s under ids of 64 bytes that never repeat. A slab that ends keeps its table until a checkpoint, and only the front's table was counted: 72 others took 108 MB. The test had read the same account.
- `recover` saved nothing from a folder with a slab. The salvage mapped the file, which the real command's disk refuses and the tests' disks allowed.
- Scrubbing compared a manifest's bytes with a fresh encoding. Once entries had new fields, every tile of 0.4.1 counted as damaged, on all replicas at once. It now compares contents.
- After a load in no order, a live feed never got a slab. Each new front first took the old waiting rows, followed their times astray, and ended. Rows from before its sample are now set aside.
- Slabs first turned old by the node's newest rows alone, as segments do. One misdated load, or a second dataset, would then have dissolved every slab as it ended.
- A checkpoint first came when unsaved bins took a quarter of the pool. On simulated disks that sync in 150 ms, writes were then left in doubt on 7 seeds of 10, against none before.
  The old store simply took no checkpoint in those seconds. The limit is now a half, but a busy tile's checkpoint still has six syncs in place of four.

## The heap at 4 x

Heads and tables were first given the hot index's share and half of the tails', 758 MiB at 13g. One tile had suggested no trouble. Twelve did, in `StoreBench` with 8 million cars and 70 s of feed:

| | the indexes' heap, MiB | side rows | rows built into cells | bytes a row, with heads and ids |
| --- | --- | --- | --- | --- |
| one tile alone, over 150 s | 70 | 0.96% | 3% | 12.8 |
| twelve tiles | 630 of 758 | 5.18% | 48% | 22.6 |
| with the two changes below | 639 of 1,096 | 0.96% | 2% | 14.2 |

Short of heap, a front took its 670,000 sensors for ids that never repeat, and ended its slab every few seconds. Those slabs were small, so they were dissolved too.
A real cluster at 4 x showed the same: its preload ran at 1.55 million rows a second.

1. Tables grow by a quarter and not twofold, and their index fills to three quarters. That alone takes a tile from 70 MiB to 53, which would still have been at the limit.
2. A large pool brings an eighteenth of its size as heap for the fronts. The other shares shrink by a sixth at 13g. Taking it from the pool would have cost a minute of the window.

Under lasting pressure a large fleet is still mistaken in that way. Counting how often ids come again would tell the two apart.

## What a row costs

`StoreBench`, one tile of twelve at 1 x for 300 s, in ns of CPU for a row on one replica. The machine was very busy and the builds ran side by side, so compare only within a line.

| | before, with a checkpoint every 30 s | after, with one every 12 s, and the packed slab |
| --- | --- | --- |
| adding, with repeats | 75, 71, 80 | 97, 99, 101 |
| folding, now with the sensors | 179, 176, 184 | 171, 169, 178 |
| checkpoints and merges | 188, 183, 197 | 127, 141, 133 |
| bytes on disk | 13.6 | 10.6 |

That is about 1,200 ns over three replicas, from 1,330, and the aim was 700. The second k-d build is gone, but late rows are now sought in their slab with no filter, and each checkpoint writes the head again.

In a real bulk load of 66 million rows at 1 x, 1.8% went to side runs. At 0.15 x, where the same requests in flight span seven times as long, about a tenth of the bytes were in segments.

## What got worse

A feed of which half or more is later than any head can wait for used to fill lanes, and now fills side runs. In the test of that, a window over the whole world scans a quarter of its rows, where it scanned under a twentieth.
