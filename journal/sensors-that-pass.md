# Sensors that pass, and repeats that wait together

## The problem

[A flood of rows](bounds-on-floods.md#a-flood-of-rows) has 30 to 40 million sensors. Their tables filled the heap, the collector stopped the node, and then the fronts ended.
That entry blamed holes in the heap. A collector's log of one node in such a flood showed **both holes and a heap that was simply full:** of its first seven full collections, three began at 2.6 to 3.5 GB of 3.9, and four at 3.9.
So pages alone could not have been the cure. The tables took 1.1 to 1.4 GB for three reasons:

- A table grew without a bound, and by copying its arrays.
- Its only way to shrink was to end the slab.
- An ended slab kept its table until a checkpoint, which busy searches put off.

## The design

| change | why |
| --- | --- |
| **A bin takes its new ids into the pool as it closes,** numbered as in the files | Only the head needs the table then. An ended slab keeps none, a part's ids are written in order, and a sensor has one code whether its bins are saved or not |
| **A table remembers sensors only while the fronts have room.** Each row of any other gets a *passing* id, which is forgotten as its bin closes | The heap no longer depends on the fleet. For cars that report in turn, keeping the first ones is the best that any cache can do |
| A table may always remember half as many sensors as its head has rows | Else a feed that is 15 s out of order, whose heads are large, would make every sensor pass and so take more room. Reasoned |
| Ids lie in pages of one region, each with ids of one length | A page fits any free region, and is never copied. It needs no offsets, so a look-up misses the cache twice and not three times |
| The index is in pages too, and a hash's slots are one cache line | The eight slots are compared with no branch |

A passing row takes about 22 bytes more on disk. The file format already allowed one id several codes.

| not chosen | why |
| --- | --- |
| tables outside the heap | Exports and old versions read a head for as long as they like, so its ids could be freed only by the collector, late and beyond any account |
| the files use the table's codes | It would spare a cache miss, but a cell's ids would no longer lie together, which exports and questions of sensors rely on |
| a new table whenever it is full | It would hold twice the head's ids, which is 860 MB in such a flood, and hash the head again each time |

## What each step cost

`RowBench` runs several builds in turns in one thread, with 666,000 cars a tile in a new order each time. The machine was busy, so compare only within a line. These are ns a row to add, fold and save.

| design | e818a358 | it |
| --- | --- | --- |
| a code is a place in a page, and each entry has its length and its code in the slab | 125, 263, 88: 476 | 128, 300, 93: 521 |
| and the index by cache lines, with a hash that has no loop | the same run | 123, 283, 93: 499 |
| **pages by length, with the slab's codes in an array beside each** | 112, 262, 100: 475 | 106, 276, 94: 476 |
| the same with two tiles, whose tables fit the cache better | 124, 298, 119: 541 | 118, 321, 119: 559 |
| and only late rows get the hash that files have | 161, 322, 129: 613 | 143, 349, 120: 612; without it 631 |
| **and a bin's codes are loaded in a loop of their own** | 138, 286, 103: 527 | 126, 292, 106: 525 |
| the same with pages of 4 MB, in case their headers crowd one set of the cache | the same run | 126, 297, 111: 535 |

My guess was that the first design would win, since one line holds all that is known of a sensor. But closing a bin then misses the cache in 16 MB of entries, where an array of codes has 2.7.
Each miss costs about 25 ns here even when hundreds overlap, so the number of lines is what counts. Two misses were no quicker than three, of which one had mostly hit.

The later hash saves 15 ns, and **was taken out again** (it came back with [the fingerprints](fingerprints.md)). It changes which rows pass the filters, and one seed of `smallNodesTakeNewTilesUnnoticed` then failed, beside another that failed without it. Why was not traced.
So **a known sensor's row costs about 2% more than it did,** by subtraction.

**The roofline.** Numbering needs two misses and a hash, or about 60 ns, and takes 90. Adding to the head needs about one line for each row. Nothing else in the store is over 25 ns, so no single change can save a tenth.

Counting a slab's first ids toward "unsaved bins take half of the pool" brought the first checkpoint of a small pool forward from 15 s to 11. `WriteCreditTest` then left writes in doubt on one seed of 100, since the merges after that checkpoint came within its 18 s.
Those ids now count only once they are over half as large as the bins. That slow disks suffer from those merges is still true.

## The collector

After this, the largest arrays on the write path are a merge's: 96 MB for its rows, and 50 each for its ids and its image. A node kept two sets of them, but dropped whichever came back third, so small checkpoints pushed the large ones out. It now keeps the largest.
A slab's beginning also made two copies of the whole head, which each folding thread then kept. It makes one.

At 4 x the collector begins to mark at about 1.6 GB of 3.9, which is less than is live, so it marks more than once a second. With `-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=62`, one node with a minute stored marked half as often, and paused for 19 ms a second in place of 31.
That is one run each, on a busy machine. **It is not the default,** since it leaves less room for large arrays and has met neither a flood nor a full store.

## A flood on three nodes

Three nodes of four cores and 13g ran on a quiet EPYC, alternately, under one generator, with **seconds stored** beforehand. They were offered 6.5 million rows a second from 32 million cars for 15 s, and 2,000 queries.

    experiments/overload/flood-of-rows BUILD 86 --check 5 --preload 2s --warm-up 3s --feed-limit 2.6e6 --phases 15s:2000:250%,20s:2000 --recovery-time 8s

| | e818a358 | 97d2c4e3 | target |
| --- | --- | --- | --- |
| million rows a second in the flood | 2.02; 2.20; 2.14 | **2.75; 3.10; 3.44** | 90% of the limit |
| its last 5 s | 2.10; 1.71; 1.47 | 2.92; 3.28; 3.90 | |
| good queries in it | 93%; 93%; 96% | **97%; 98%; 99%** | 95% |
| the worst p99 of any 5 s, ms | 836; 950; 856 | 324; 291; 219 | |
| full collections on the three nodes; the longest, ms | 23, 33, 42; 408 | **1, 2, 0;** 249 | none |
| the backlog was gone, in s from the flood's start | not by 45 to 50 | 55; 46; 49 | |
| answers checked | none | none; 50; 49. None was wrong | |

Runs with no check were ended at their 86 s, and their figures are from the timeline. The generator was late in the last run. **The builds differ by other commits too,** among them one to the controller of writes.

- **The limit was not searched for.** 2.6 million is an earlier guess, and all three runs stored more. Of each run's own best 5 s, the flood had 91, 84 and 88%. A sustained limit lies below such a peak, so the target is probably met, but that is not shown.
- **Being level 10 s after the backlog was not measured,** since the queries ended before the backlog did.
- **Full collections are rare, and not gone.** Their logs were not kept. The likely cause is a merge's arrays, which still lie in one piece.
- The backlog comes in no order, and is stored at 0.9 to 2.2 million a second while 2 to 5 cores are idle. That is the next thing to trace.
- The storm was not worked on.

## Repeats

A row that comes again is compared with its stored twin, whose sensor is only in a file. That is three pages in turn, or up to seven if the bin has left memory, and each row waited for its own in the thread that applies.
Three real nodes that had fallen behind at 4 x had 400 to 500 such faults a second.

A batch now takes each step for all its rows: it announces their pages to the kernel, and then reads them. Segments do the same for leaves and ids. `RowBench -Dcold=true` empties the page cache before each batch. These are medians of 15, in turns:

| repeats in a batch | 1 | 3 | 10 | 100 | 500 |
| --- | --- | --- | --- | --- | --- |
| e818a358, ms | 0.49 | 0.91 | 4.1 | 37 | 157 |
| overlapped | 0.44 | 0.46 | 0.68 | 3.5 | 14 |

So the usual feed, with about three in a batch, waits half as long, and requests that are sent again an eleventh.
The filter of a slab's sensors had a worse stall: it read all 700,000 ids at once, one by one and with no read-ahead, and took 1.3 to 2.2% of those nodes' CPU. It now reads whole groups, about 16,000 ids in a call, and is used once it is whole.

**The simulation's price is unchanged, and both of its tests of this still fail.** A row there stands for 500, so each repeat is a batch of 500. With an eleventh of the wait, `aFeedIsHeldOnceItOutgrowsTheMemory` passed.
But it stands for a steady feed, which gains only twofold, so that price would have flattered it. The real script `feed-outgrows-memory` was not run.

| not built | why |
| --- | --- |
| keeping the last minute's codes and ids in the pool | 530 MB at 4 x, where the pool is what runs short |
| applying on more threads than cores | The waits would overlap across tiles, but the threads would then crowd the searches |
| applying a cut before its repeats are known | Its count would be wrong meanwhile |
