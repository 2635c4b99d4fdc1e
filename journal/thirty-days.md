# Thirty days

## The problem

Kestrel stores 35 billion readings a day. Thirty days are 10 TB a copy: 8,200 tiles in 810 layers, and about 300,000 segments. On three nodes each
holds all of that, and on thirty a tenth. Nobody had run more than a day.

## The roofline

`D` is the days stored and `N` the nodes. A node holds `T = 810 D / N` tiles, `S = 35 T` segments and `B = 1.3 T` GB. The cluster has `A = 270 D` tiles.
`L` of them are live, and a cut has `C` chunks. The last column is at 30 days on three nodes.

| | floor | 0.3.1 | now | 0.3.1, and now |
| --- | --- | --- | --- | --- |
| a start | the map, and the live tiles | reads `B`; maps `S`; sorts `T` for each four tiles | reads `T` manifests of 5 KB | 3 hours at 1 GB/s; 10 s |
| a cut | the node's own tiles in it | `3 C L` look-ups | the chunks' runs, `2 L`, and its own tiles | |
| a trim, each 2 s | the same | `2 A + T` | the tiles that are awake | 25,000; about 30 |
| a pull, each 4 ms; a tick, each 100 ms | the live tiles | `T` | the same | 2 million a second; 8,000 |
| a heartbeat, each 100 ms | the live tiles | `A`, and `T` loads a second to the leader | the same | 500 KB a second; 2 KB |
| mappings | what is being read | `S` | 24,000, and 50,000 with those that await the collector | 300,000, of 65,530 allowed; 50,266 |
| open files | | none for segments | the same | |
| heap | `S` outlines | `S` runs | `S` outlines, about 850 bytes each | 270 MiB now |
| a round of scrubbing | `B` | `B` at 10 MiB a second | 7 days at most | 12 days; 17 MB a second |
| copied in a reboot of 5 minutes | the live tiles | 200 MB a second to each node, after the first minute | the live tiles | on 30 nodes, all 1 TB; a few GB |
| a box of `n` rows in `t` trees | | `4 sqrt(n t / 1,024)` leaves, `t` = 25,000 | `t` = 1,500 | |

Still growing: the start, by 1.2 ms a tile; the ledger's snapshot; a step of a retention, which visits a node's tiles; two arrays as long as `A` for each
batch that is routed; and the leader's slow policies, whose cost a second is capped, so that each comes round in 1.5 s at 8,200 tiles.

## A start that reads no segment

| option | verdict |
| --- | --- |
| Only skip the checksums | Still 300,000 mappings, and two faults for each |
| Open a closed tile when it is first asked | No new format. But one box over 30 days opens 810 tiles, which is 30,000 mappings, and the world opens all |
| Put each segment's outline in the manifest | **Chosen.** Totals of whole slabs need no file. The outline also tells a mapped file from another sound one |

`DaysBench` links three real tiles into 8,200, with 317,067 segments. One thread opens them in 5.3 s on a busy machine, with the names in the cache. Syncing their folders adds 0.5 ms each.
A first version skipped that sync when there was nothing to delete. Seed 16 showed why it is needed: after a crash, the manifest that is visible may not be durable.

Being ready before the closed tiles are open would take out the last term. We did not, since a ready cluster would then refuse history.

Two things had rested on every file being mapped. A version that outlives a compaction or a move needs its files mapped before they are deleted. And the prefetcher reads by address,
which was safe only while a run held its mapping.

## What a start no longer proves

`up` used to mean that every byte had been read, and a drop rested on that. So the leader now asks the nodes that stay to read their copies through. Starting that from the map alone needs no
message, but would read a hot tile when readers are added, and not when they go. The simulation and `chaos` harm the next disk only when the last has been read, which the status now shows.
At the least pace that took over the three minutes that `chaos` allows, for 109 million readings a node. So a first round keeps the pace of copying.

At first the status showed unread copies as healthy, and the guarantees were reworded to wait for `unchecked_tiles`. That broke every script that followed 0.3.1's rule.
Now each replica's load says whether it has been read, and the status withholds `healthy` until then. The simulation and `chaos` wait for that alone.
Withholding `/readyz` would have brought back the slow start. The price is a warning that stands for 80 minutes a terabyte after each start.

## Reboots

A longer `give-up` would leave the buffer and the live tiles on two copies as well. So only closed tiles wait, and only while two copies are up. They wait as long as copying the node's data
to one node would take, up to `reboot`: waiting is then never much dearer than the copy that it may save, and a small node is replaced at once. Every node times the absence,
or each election would start the wait again. The price is 15 more minutes on two copies, beside a repair of hours.

## Long windows

The first guess was a grid of totals above the segments. It cannot be exact: the cost is the rows on the box's edge, and those would still lie in 25,000 trees. They have to be stored together.
A second copy in order of place, with no times or sensors, would take about 4.5 bytes a row more. So the segments themselves are rewritten, an hour at a time.

Three tiles of 128 million Kestrel readings, 54 minutes each. Mean CPU for one new box in one of them, in microseconds, on a busy machine: the same files varied by up to 1.7 times. All gave the same answers.

| layout | bytes a row | 1-5 km, all of it | the same, cold | 1-5 km, ten minutes | 5-40 km, ten minutes |
| --- | --- | --- | --- | --- | --- |
| by time, as before | 9.64 | 1,620 | 525 ms, 636 MB | 399 | 3,242 |
| by place | 7.95 | 130 | 57 ms, 50 MB | 3,831 | 81,114 |
| by time, reads announced | 9.64 | 2,684 | 60 ms, 12 MB | 640 | 3,557 |
| **by place, reads announced** | 7.95 | 378 | 5.7 ms, 1.6 MB | 4,289 | 68,257 |
| the same, with timelines | 10.36 | 242 | 6.8 ms, 1.6 MB | 1,140 | 15,554 |
| the same, each leaf a quarter of the hour | 8.00 | 505 | 8.6 ms, 4.0 MB | 2,166 | 26,067 |

Regrouping costs 230 ns a row, and saves bytes because a segment has far fewer sensors.

It was a trade, which [slices and an overview](old-hours.md) have since replaced. **A short window over old readings costs 7 to 25 times what it did**, since every leaf spans the hour. Timelines win most of that back for 30% more disk, and the disks set the
size of a cluster. Quarters (`experiments/store/quarter-hours.patch`, for 41ebc75) win back less than half, and a cold month reads 2.5 times as much. Slabs end on the clock's hours, so hourly and daily series cross no cell at all.
Regrouping only after a day is untried; `recent` delays it, but lengthens the hour too.

The cold figures were a surprise. This disk reads 8 MB around each fault, so the layout hardly decided what was read. `madvise` on the blocks of each batch reads only those, and all at once. It makes a warm search up to twice as dear, so recent segments go without.

On three real nodes of 2 GiB, with 254 million readings over six hours and `segment-rows=500000`, 20 new boxes of 1-5 km a second over all of them had a p99 of 9 to 13 ms. The 42 answers that
were checked, also through restarts, were exact. Each node was ready 9 to 10 s after its restart, most of it the warm-up, and read its 2.1 GB through in 12 s more.
Thirty days project to 0.3 s of CPU for such a box, 1.1 s at p99, and 1.3 GB from cold disks, shared among the nodes.

Ids stay a column of their own, no total is stored outside the segment that has its rows, and each segment still stands alone. A backup of what is new will see each hour twice.

## Ten billion readings

The [figures](figures-of-0.4.1.md#ten-billion-readings) are from a second pass over the same files. The first, with 1a7f6e9, found two faults:

| seen | cause | change |
| --- | --- | --- |
| With `scrub=4m`, one flipped bit of three lay for 297 s | Each round had a new order, so a tile could be first in one and last in the next | The order stays |
| A reboot under 20 long windows a second copied two closed tiles, and two more moved after it | Probably heat: a tile counted as warm from 0.005 cores, which one query on a cold disk reaches | Ten times that for a tile that nobody writes. None was copied or moved in the second pass |

Every timing of 1-5 km boxes but those that warmed the cluster up, as p50 / p99 in ms:

| | first pass | second pass |
| --- | --- | --- |
| seven hours, partly in the page cache | 24 / 66, 18 / 33, 15 / 33 | |
| seven hours, warm | 17 / 50 | 12 / 24 |
| the same, while a node is away | 20 / 63 | 27 / 72 |
| seven hours, seconds after 19 GB of cache were dropped | 50 / 529 | 33 / 411 |
| cold, some time later: five hours; seven | 26 / 67 | 23 / 73 |
| 144 nearly equal boxes at once over five hours: partly cached; warm | 47 / 248; 41 / 185 | 30 / 86 |
| 144 different boxes at once, cold: p50 / worst, of 10 and of 20 | 116 / 135 | 115 / 147 |

Just before the two slow cold runs, a query that read no segment took 48 and 89 ms, and not 10. The machines were probably still freeing the memory.
A burst of 2,000 queries at once, or the runs of 144, also made the first pass add 23 readers to closed tiles, which copied 30 GB.

The projection has the trees and rows of 720 hours. It flatters, since nearly equal boxes share the processors' caches and no file has to be mapped. It is also harsh, since a few replicas do all the work.
On one thread, a box over 810 linked tiles took 258 ms, and 1.4 s at worst of 100, mapping included.

### The cold p99

`DaysBench -Dstep=cold-month` asked 200 new boxes of 1-5 km of twelve aged tiles each, four at a time on four cores of a virtual machine. Those files were dropped from the page cache, and unmapped, before each four.
A tile read 1.0 MB on average and 2.7 at p99. Its share of the time was 1.7 ms, and 4.0 at p99. Scaled to a node's part of 810 tiles:

| nodes | 12 | 18 | 30 | 60 |
| --- | --- | --- | --- | --- |
| mean, p99 in ms | 117, 269 | 78, 179 | 47, 107 | 23, 53 |

So the target holds from 18 nodes on, and is missed on the 12 that the disks would need. This leaves out the network, the feed and uneven placement, and the host may have cached the disk. The 18 real nodes took 115 for a
mean box, against 78 here, so their p99 may be 260. The limit is reads: 840 MB for a mean box, with four searches at a time on a node. Totals for whole days would cut that, and were not built.

## A restart, against 0.3.1

Three machines of four cores, idle, with 456 million readings. The builds ran alternately, and each machine was killed in turn. Seconds until `/readyz`:

| | warm page cache | cold |
| --- | --- | --- |
| 0.3.1 | 8.2, 8.9, 6.3 | 9.0, 11.1, 8.4 |
| 210d52c | 11.9, 15.4, 14.9 | 15.1, 16.2, 15.0 |
| a later build, once | 11.4 | 12.0 |
| that with `--warm-up off` | 3.9, 2.8 | 4.8, 2.6 |

**At this size a restart is slower than it was.** The store's part is less than half, and the [warm-up](one-warm-up.md) adds 8 to 12 s, so that a node can take the load when it says that it is ready.
