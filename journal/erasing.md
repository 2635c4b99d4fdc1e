# Erasing readings: set them apart, then drop them at one cut

**This is a design. Nothing of it is built or measured.** Its costs are reasoned from measured ones, which are named.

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
Later ones wait for the next, so a month's demands share one.

| entry | the leader writes it when | then |
| --- | --- | --- |
| the erasure | an admin asks | the open streams are replaced, as for a declaration of tags, so no batch that was filtered by older rules can be cut later |
| a pass | the dataset has none, and an erasure is pending | replicas that have reached this cut begin to sort |
| the drop | every node that is up reports all its replicas of the dataset sorted, and no tile is lost | each replica leaves out the files that it set apart, as its step for this cut |
| done | every node that is up reports those files deleted, a checkpoint past the drop, and a buffer with no file from before the erasure | it may be lifted |
| lifted | an admin asks, and it is done | the streams are replaced again |

The rule holds no id as text, since the ledger is among the files that must not. It has the sensor's usual hash, to pass over rows quickly, and a salted SHA-256, to decide.
Someone who can guess an id can confirm it against these. That is true of any list that stops resends, and the manual must say so.

### Writes

**The gateway is the only filter.** An erased resend then never reaches the buffer, which 3 requires, and the reply's `erased` is exact. A batch names the cut of the rules that filtered it, and a writer refuses an older one.
A write whose rows were all erased makes no batch, so it checks its rules against a fresh cut, as a 400 that rests on tags does. Otherwise a gateway that has not heard of a lifting would drop a correction.

So between `cut` and `lifted_cut` no matching row can arrive at any store. That is what makes the sorting final.

### Sorting

A store sorts once it has reached its pass's cut and has made a checkpoint. It looks at every file, also at rows outside the tile's box, which a shrunken tile still has on disk.

| a file | is |
| --- | --- |
| whose outline or ids rule it out | left alone. A scan for one sensor already passes over files so |
| that lies wholly inside a rule with no sensors | marked **doomed** as it is |
| any other segment | written again as two, of which one is doomed. Rows keep their cuts and tags |
| a slab | dissolved first, by the code that old slabs use. That waits until no query has reached it for a minute, or until it has left the hot index, which takes 25 minutes at most |

One manifest swaps each, and the last one records the pass. A doomed file is searched like any other, but is never merged, regrouped or trimmed.
Nothing is coordinated, and a crash costs one file's work.

An erasure that covers the present so takes up to 9 minutes for the open slab to end, and 25 for it to age. The rewriting is small beside that. An old hour is divided by place into about 340 segments at 1 x.
If a car visits 3 to 10 of them an hour, its day is 300 million to a billion rows, or 2 to 7 minutes of a core.

### Dropping

The drop is a step in each follower's order of cuts. The version at that cut is the last one without its doomed files. **A store that has not sorted cannot take that step,** and is simply behind: others answer, as for any late replica.
It then dissolves slabs without waiting.

Of the six caches that assume that rows never leave, five are keyed by one slab or run: `SavedTotals`, `SavedSelections`, `RangeTotals`, `TotalsCache` and `Matches`. No slab or run ever changes here, so they need nothing.
Only the kept pieces span a tile, and the drop discards them. Filters and locators may name a file that is gone, as they do after a merge.

### Why nothing comes back, and nothing else goes

One rule serves every container of rows: **what was sealed at a cut before the drop must be filtered, and what was sealed later must not be.** A lifting follows `done`, which follows the drop, so no container holds both an erased row and its correction.

| case | what happens |
| --- | --- |
| a crash, or a node that was away | its manifest's cut is before the drop, so it meets the step in order, and is not ready until it has taken it |
| a correction that equals an erased row, such as a speed of 0 | it is cut after the drop, so no store can take it for a repeat of a doomed row |
| a copy | it brings the manifest, with the pass and the marks, and then follows the cuts |
| a hand-over | its base is at a cut. Before the drop it sorts and drops like any store. After it, the base is clean |
| a folder that is older than a forgotten erasure | the dataset keeps the newest forgotten pass. A manifest with an older one is outdated, and is copied anew, or else is a named loss |
| the buffer | spare files and reused logs keep stale records. So a file that was in use before the erasure is deleted, and not reused |
| `recover` | it filters each tile by its manifest's cut, and each chunk by its own |
| a restore | it filters each object by its backup's cut. A restored dataset gets the unlifted erasures first |
| a Kafka replay, `restore --merge` | they are writes |
| an export at an earlier cut | it holds its version and so the files. That puts off `done`, and not the drop |
| a late repeat of the request | the id is known for 30 days after `done`, so it only gives the state. After that its admin cut is too old |

## What was weighed within C

- **A drop for each tile** would let old tiles go before the live one has aged. But the map then needs a record for each of up to 810,000 tiles, and a hand-over from a tile that has not dropped into one that takes over after it has would bring rows back. One drop for the dataset has neither problem.
- **Preparing the new files beside the old,** and swapping at the drop, needs no doomed files. But merges and regrouping would have to stand still until the slowest node is ready, and the disk would hold both.
- **Filtering in the follower** was the first thought. It leaves resends in the buffer for ever, and cannot give the reply its count.

## The price

Bad readings stay in the answers until the drop, which is up to about 35 minutes if they are of the present. One node with a full disk keeps every erasure of its datasets pending.

## The order of building, and what must be shown

1. The store: sorting, doomed files and the manifest's two fields, against a brute-force set, with a crash at each step.
2. The ledger's entries, the follower's step and the gateway's filter, with the simulation's oracle. Plant these bugs: the step does not wait for the sorting; a hand-over's base counts as sorted; the streams are not replaced; pieces are kept; a doomed file is merged; `done` does not wait for the buffer.
3. The API, the command and the client. Then `recover` and the backups, where a count of an hour's readings may now fall.

To be checked by reading or by test, since the design assumes them: that a new slab's table of sensors takes no id over from the last; that a merge's dictionary has only its rows' ids; and that segments too large for a small node to rewrite can be divided in steps.
A replica that takes an old hour from its keeper must take it only from one with the same pass.
