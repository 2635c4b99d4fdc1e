# A feed in whole seconds left a slab for each second

**Found by** an independent test of the core, on a lone node of 512m with 8,300 cars.

**How it showed.** 500 s of the feed left 500 slab files, and no hour was regrouped. With milliseconds there were 12. After 11 hours, 30,168 slabs all but filled the heap, and writes had slowed sixfold.

**Causes.** There were three.

1. One instant filled a bin, so the front chose bins of 16 ms, and the empty ones that followed ended the slab. With fewer cars each such slab was dissolved, so the tile had no hot index at all.
2. A slab's sample read only the middle of four spells of its time. It came back empty, so the hour could not be divided and was left for good. An erasure must go on, and built such a slab whole.
3. A node that had started took nothing for old until it met a large new run or slab. One instant's slab was too small for that.

**Fix.**

1. A slab's first bin also spans the lull after its rows, if that makes it at least eight times as long. Whole seconds get bins of 512 ms.
   A head that must close early with only one instant goes by the lull before it. An even feed's rows double with its bin, so it never has a lull.
2. A spell's middle is read only if it has its share of the spell's rows, give or take half. Otherwise all of the spell is. A box that its inherited sample cannot divide gets one of its own.
3. A store that opens moves the node's present on by its files, and its small slabs count together.

**Not chosen.** These were weighed, and not built.

| option | why not |
| --- | --- |
| bins of 1,024 ms, which are never empty | some hold two instants, and the head must wait for both. A small node's head is already the limit |
| sample every slab whole | a large node would decode 64 times as many rows for each plan, in one step |
| read the whole slab only if the sample is empty | one row with milliseconds would hide the fault |
| dissolve the slabs of an hour that cannot be divided | that divides by the same sample |

**Cost.** Every other bin of such a feed is empty, and still has its tables. A sample counts its slab's rows eight times, and reads a coarse slab whole.
A restart no longer makes a node forget a large load whose times are far ahead, so its other runs keep the shape for long windows.

**Tests.** `CoarseTimesTest`, which also compares each store with a scan. The script that found it now leaves 6 files.
A folder of 0.6.0 with 2,106 slabs and 25.7 million rows opened in 4 s on 512m. With no further rows, its overdue hour of 871 slabs was regrouped within a minute, and the count and sum stayed exact.
