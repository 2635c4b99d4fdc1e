# Erasing readings: set them apart, then drop them at one cut

The options were weighed on paper, from measured costs that are named. Only C was built. What is measured of it is [at the end](#what-was-measured).

## The problem

A service that keeps drivers' tracks must erase them on demand, and everyone loads bad data some day. Tried as a user would on 0.5.1, the only
workaround (export, filter, delete, import) lost 2,700 of 17,400 acknowledged live readings, and the backup still held the driver. A draft for 0.5.0 was left out as unsafe.

An **erasure** is a standing rule over sensors, time, box and value. It is `pending`, then `done`, and may then be `lifted` for a correction. It must give:

1. One answer at each cut from every replica, with minima, maxima and pieces that forget the erased readings.
2. No reading outside the rule ever missing, and none inside it back, whatever crashes, returns, is copied or is restored.
3. Once done, no such reading in a running node's tiles or buffer, and no id of a wholly erased sensor in its files.
4. One sensor's day within an hour while 1 x is held. A dataset with no erasure pays nothing.

The difficulty is that everything in a store assumes that a set only grows. The draft for 0.5.0 had to fight that assumption everywhere.

## The options

| | A. a condition in every search | B. a filter in the hand-over | **C. set apart, then drop** |
| --- | --- | --- | --- |
| how | Searches skip what matches, until the files are rewritten | A new tile is filled without the matches, and replaces the old at one cut | Each replica moves the matches into files of their own. One entry drops those files everywhere |
| readings leave the answers | at once | tile by tile | all at one cut, after the sorting |
| code that must know | every search, export, piece and short cut; the search for repeats; and a rewriter as well | `HandOver`, `LayerSwitch`, the planner | one job of the store, and one step of the follower |
| a query meanwhile | loses its short cuts. A rule with sensors needs the one column that memory lacks | is as before, until a live tile is refilled | asks one more small file |
| rewrites, for a car's day at 1 x | the files that have the car | every row of one or two of the 12 columns of tiles: 3 to 6 billion | the files that have the car |
| spare disk | a segment | a whole tile | a segment |

**A fails on 4.** "Erase this driver, up to now, anywhere" overlaps every live window. The hot index holds no sensors, so every query would read files.
On 0.5.1 a mere `where`, whose column is in memory, costs 28 times the plain mix's CPU, and sensors of 8 km take 377 ms. 1 x would not be held. A also still needs a rewriter, for 3.

A variant keeps the matches as a negative set, and subtracts them. That serves counts and sums, but no minimum, maximum, count of sensors or percentile of kept totals. It was not taken further.

**B fails on 4 too, though less clearly.** Rewriting costs 420 ns a row on each replica when it is local (measured for old hours), so 3 to 6 billion rows take 21 to 42 minutes of a core.
A hand-over also exports, sends and deduplicates each row, and the class of work that it belongs to gets a third of the cores, together with large queries. A month's demands would rewrite everything.
Worse, refilling a live tile is what the first tiling does, and that is a known collapse: over half of its rows became side rows.

**C** came from asking why A needs its condition. It needs it only because replicas rewrite at different times, and so would differ at a cut. But a rewrite that keeps the set is a compaction,
which replicas already do when they like. So divide the work in two: a slow part that changes no answer, and an instant one that changes them all.

## The design

### The ledger

An erasure has its rule and up to four cuts: `cut`, `drop_cut`, `done_cut` and `lifted_cut`. Each is written once. A dataset has one **pass** at a time, which takes all the erasures that were pending when it began.
Later ones wait for the next, so a month's demands share one. `control.policy.Erasing` writes the entries.

| entry | the leader writes it when | then |
| --- | --- | --- |
| the erasure | an admin asks | the open streams are replaced, as for a declaration of tags, so no batch that was filtered by older rules can be cut later |
| a pass | the dataset has none, and an erasure is pending | replicas that have reached this cut begin to sort |
| the drop | every node that is up reports its replicas of the dataset sorted, the buffer has no chunk from before the pass, and no tile is lost | each replica leaves out the files that it set apart |
| done | every node that is up reports a checkpoint past the drop, no export from before it, and a buffer with no older file | it may be lifted |
| lifted | an admin asks, and it is done | the streams are replaced again |

No answer rests on those reports. A node that has not sorted by the drop is merely behind until it has.

The rule holds no id as text, since the ledger is among the files that must not. It has a CRC32C, to pass over rows quickly, and 96 bits of SHA-256, to decide.
Someone who can guess an id can confirm it against these. That is true of any list that stops resends, and the manual says so.

### Writes

**The gateway is the only filter.** An erased resend then never reaches the buffer, which 3 requires, and the reply's `erased` is exact. A batch that waits while the rules change is filtered anew before it goes to a new stream.
A write whose rows were all erased makes no batch, so it checks its rules against a fresh cut, as a 400 that rests on tags does. Otherwise a gateway that has not heard of a lifting would drop a correction.

So between `cut` and `lifted_cut` no matching row can arrive at any store. That is what makes the sorting final.

### Sorting

A store sorts once it has reached its pass's cut, and has checkpointed the rows that it had then (`store.Sorting`). It looks at every file, also at rows outside the tile's box, which a shrunken tile still has on disk.

| a file | is |
| --- | --- |
| whose outline or ids rule it out | left alone |
| whose rows all match | marked **doomed** as it is |
| any other segment | written again as two, of which one is doomed. Rows keep their cuts and tags. One that is too large for the node's memory is regrouped first |
| the open slab | ended at the next checkpoint, if a rule reaches it |
| a finished slab | dissolved first, by the code that old slabs use. If it is large and queries reach it, that waits until it has aged, for 25 minutes at most |

A doomed file is searched like any other, but is never merged, regrouped or trimmed. Nothing is coordinated, and a node sorts two files at a time.

**The marks are only in memory.** A doomed file is one whose rows all match, so a store that is opened or copied finds them again by looking, and rewrites nothing twice. The tiles' formats have not changed.

### Dropping

The drop is the first step of its cut in each follower's order (`tile.follow.NextDrop`). The version at that cut is the last one without its doomed files. **A store that has not sorted cannot take that step,** and is simply behind: others answer, as for any late replica.
It then dissolves slabs without waiting. The files stay in the manifest until a checkpoint has passed the drop, so a crash meets the same step again.

Of the six caches that assume that rows never leave, five are keyed by one slab or run: `SavedTotals`, `SavedSelections`, `RangeTotals`, `TotalsCache` and `Matches`. No slab or run ever changes here, so they need nothing.
Only the kept pieces span a tile, and the drop discards them. Filters and locators may name a file that is gone, as they do after a merge.

### Why nothing comes back, and nothing else goes

One rule serves every container of rows: **what was sealed at a cut before the drop must be filtered, and what was sealed later must not be.** A lifting follows `done`, which follows the drop, so no container holds both an erased row and its correction.

| case | what happens |
| --- | --- |
| a crash, or a node that was away | its manifest's cut is before the drop, so it meets the step in order |
| a correction that equals an erased row, such as a speed of 0 | it is cut after the drop, so no store can take it for a repeat of a doomed row |
| a copy, or a hand-over | its base is at a cut. Before the drop it sorts and drops like any store. After it, the base is clean |
| a folder that is older than a forgotten erasure | the drop counts as a touch of every tile, and forgetting moves it to the trimmed touches. So that folder is outdated, as after any long absence |
| the buffer | spare files and reused logs keep stale records. So a file that was in use before the drop is deleted, and not reused |
| `recover` | it filters each tile by its manifest's cut, and each chunk by its stream's number |
| a restore | it filters each object by its backup's cut. A restored dataset gets the unlifted erasures first |
| a Kafka replay, `restore --merge` | they are writes |
| an export at an earlier cut | it holds its version and so the files. That puts off `done`, and not the drop |
| a late repeat of the request | the id is known for 30 days after `done`, so it only gives the state. After that its admin cut is too old |

### Backups

A repository's manifests never change, which is what makes a killed backup harmless. So the **newest** manifest carries all erasures, and after `--rewrite` a map from old objects to their replacements. Every restore reads it, whichever backup it restores.
A backup with erasures has version 3, so that an older build refuses it, and does not bring the readings back. One without stays as it was.

That has a price: if both copies of the newest manifest are lost after a rewrite, older backups name objects that are gone, and need `--salvage`.

## What was weighed within C

- **A drop for each tile** would let old tiles go before the live one has aged. But the map then needs a record for each of up to 810,000 tiles, and a hand-over from a tile that has not dropped into one that takes over after it has would bring rows back. One drop for the dataset has neither problem.
- **Preparing the new files beside the old,** and swapping at the drop, needs no doomed files. But merges and regrouping would have to stand still until the slowest node is ready, and the disk would hold both.
- **Filtering in the follower** was the first thought. It leaves resends in the buffer for ever, and cannot give the reply its count.
- **A pass and marks in each manifest** were in the first design. They save a restarted node one look at its files, and cost a format and a second truth that copies must carry.
- **A salt** for the hashes was too. It would be stored beside them, so it stops no guess, and each row would be hashed once for each rule.

## The price

Bad readings stay in the answers until the drop, which is up to 25 minutes if busy tiles have them in memory. One node with a full disk keeps every erasure of its datasets pending.

## What the design had wrong

- **The drop must wait for the buffer.** If a loss is accepted, a tile starts again from the chunks that the buffer still has, and a chunk from before the erasure would count after the drop. So the drop waits until those are trimmed.
- **A trimmed slab still has the ids of its first bins.** So it is judged by all the time that it ever had. The other assumptions held: a new slab takes no id over, and a merge's dictionary has only its rows' ids.
- **A full disk must not stop a late replica from sorting.** It answers nothing until it has, and usually needs no room.
- **A pass hardly moves under faults without pause,** since it needs a moment when every node that is up has finished. So the simulation's drill starts its faults in the middle of a pass.

## What was measured

These runs are from three nodes on a machine that was busy with other work, so they say nothing of latency. [The next entry](erasing-at-full-load.md) has the runs at 1 x.

| run | result |
| --- | --- |
| the bus file: a bus, its shift, a box, a least value and a correction, with default settings | each count and sum as computed from the file, and so were the correction's restores, on one node. Six erasures in six datasets took 41 s, most of it waiting for a checkpoint. An id was in 3 files before, and in none after |
| one car of the bench at 0.05 x, with 28 million readings over a day | done in 32 s. Exactly its 240 readings left a past window. Its slabs were too small to be spared. The rule reached ahead, which stopped the bench's feed, so only queries ran |
| one car of 22 million readings at that rate, with `slab-rows=131072`, so that slabs are spared, and a rule that ends two minutes ago | no query or write was refused. It was still pending when the run was stopped after 16 minutes, so the wait's end has not been seen on real nodes |
| two datasets under a live feed with tags, of which one got two erasures and the other never got their readings | 171 of 180 answers differed before, and none after: totals, series, `where`, percentiles, distinct sensors, heat maps, rows by sensor and exports. A watch changed at `drop_cut`. Nor did any differ after `--rewrite` and a restore from SeaweedFS |
| `gridfold sim --drill erasing` | 945 seeds, none failed. The first 630 checked 162,260 answers against a scan, with 724 liftings |
| `gridfold chaos --erasures`, twice for four minutes | 13 erasures, and none of 2,497 checks of them failed. Neither run passed as a whole: each had queries refused, 17 and 1, and the first missed two more deadlines |

Of the 12 planted bugs, the first tests missed three. Each needs a state that a quiet test passes through too fast: a buffer's file that another dataset keeps, a correction that is only in a tile, and a gateway that answers at the very cut of a lifting.
