# A late feed, straight after a flood, makes queries take seconds

**Found by** [the load drills](../the-load-drills-on-0.4.1.md). **It is [much milder in the simulation](#without-the-lanes), but not fixed,** and has not been run again on real nodes. `known-issues/outage-after-a-flood.py` has the run. [Later attempts](overload-outlasts-a-flood.md) have their own page.

## Every run

Each is one run of `bench --preload=10m --drill=feed-flood,outage --seed=7`. Half size is half the load on two cores and `8g` a node. The machine's other cores were busy.
No node crashed. All were stopped before their answers were checked, and all but the fifth before the feed was level.

| | build | size | queries missed in the outage | seen |
| --- | --- | --- | --- | --- |
| 1 | 0.4.1 | half | 11,311 | the median reached 5.8 s. It was 12 ms after a minute, once the hot index had ended |
| 2 | 0.4.1, logging its indexes | half | 17,391 | the same, and one node fell 10 s behind. Other work probably shared its cores |
| 3 | 0.4.0 | half | | spoiled: other work took half of its cores, and the flood already missed 6,236 |
| 4 | 0.4.0 | half | 1 | the same course, but milder: p99 2.2 to 4.6 s for 30 s. Its warm-up was quicker too, so this does not tell whether 0.4.1 is worse |
| 5 | 0.4.1 | full | none | the median was about 1 s for 25 s, and later about 0.3 s for 30. Level after 289 s, at p99 1,890. 44,166 attempts to write were refused, which the script counts as a failure. One node made 25 full collections in the flood |
| 6 | with smaller heads (below) | full | 45,415 | the median was 6 s, and it had not recovered when it was stopped after a minute |

## Cause

1. A flood's refused rows come back in no order, so each tile's index gets a dozen [lanes](../floods-of-rows.md#lanes) and about 60 slabs in place of 6. A search visits them all.
2. The slabs and heads fill the indexes' share of the heap while the pool still has room. The oldest bins are dropped, but those take little heap. So most of the index goes: from 6.3 to 1.1 GB in run 5.
3. What is left is worse than no index. Each query searches the flood's slabs and the segments too, and leaves the short path for a keeper. A search takes 3 to 6 ms in place of 0.2, in code that is still being compiled.
4. The late rows lie among stored times, so each is looked for in the segments, which was about three quarters of the cost of adding. The pace cannot slow them below about 400,000 a second.

The index ends once two million rows on end have missed its range, and queries then recover. Without it the cores only just suffice, which is the second slow spell of run 5.

## What failed

**Heads gave way before the heap's share was full**, down to an eighth of it, so that no bin need be dropped. That put the first drop off by about 15 s. But smaller heads make more lanes:
a tile had 92 slabs, lost all but its last minute, and did not end its index. That is run 6, and the change was not kept.

## Not tried

- Ending an index at once when it has many lanes and must shrink for the heap. It would skip the third step, but not the cold code, and would cost the whole index after a shorter flood.
- Letting late writes give way to queries, as history does. A feed might then never catch up while queries are heavy.

Runs vary from no miss to thousands, so either needs many runs at full size before it can be trusted.

## Without the lanes

The lanes are gone, which ends the first three causes. Late rows [are merged by time, and late writes give way to queries](../side-runs.md). The queries' p99 in the simulation, in ms:

| step | the first 30 s | the worst 5 to 20 s afterwards, with seed 1 |
| --- | --- | --- |
| 0.4.1 | 2,900 to 3,400, and about 10,000 missed | |
| no lanes, and merged side runs | 919 to 1,540, and none missed | 3,433, and still 1,983 after 120 s |
| late writes give way | | 3,343, and 200 after 100 s |
| a look at a filter has a price of its own | | 2,278 |
| a segment's slab has its measured price | at most 634 in any 5 s | 286 |

**The last two steps changed the simulation, and not the product.** `LateBench` measured the prices:

| ns | was | measured | is |
| --- | --- | --- | --- |
| a look at one segment's filter | 225, which had been derived for all of a row's segments together | 21 | 35 |
| a probe | 475 | 1,300 | 1,300 |
| a segment's slab searched | 45,000, guessed for slabs of a million rows | 5,200 for the 1%, and 12,600 in a storm | 20,000 beside a hot index |

At that price `new-tiles-on-small-nodes` passed too, though small nodes have become no quicker. So they keep the old one. `one-fault-under-load` now meets its goals with four seeds of four, where it missed with all. Its real script stays a known issue.

The scenario was wrong in two ways. Its late writes failed by waiting 10 s for one of the client's own connections, which the flood's retries held; they now have their own.
And it asked them to catch up while 45 million refused rows of the flood, which rank higher, were still being sent again. That goal now begins a minute later. The other goals hold for all 90 s, in place of 30.

**It was closed too early.** With the store's other changes of that day, seed 1 had a p99 of 1,019 ms, for a goal of 1,000. Queries are slow only while the flood's retries last, which count as live. Afterwards their p99 is under 100.

| tried, and not kept | worst p99 of 30 s | seeds that missed |
| --- | --- | --- |
| nothing | 1,019 | 1 of 2 |
| writes are late after one minute | 1,510 | 1 of 2 |
| the pace's floor is 4 pages a second, not 16 | 953 | 0 of 3, which is too near to be more than chance |

What is left belongs to `floods-slow-queries`. So the scenario now has that goal, 200 ms, amid the retries. At 1,000 it passed or failed with any change of timing.
