# Tags

## The problem

In a trial as a traffic service, a motorway that was jammed one way, at 12.1 and 109.2 km/h, answered 38.7 for both directions. A dataset for each direction gave the right speeds, but those multiply with classes and share no cut.
Tags cannot be part of a reading's identity: the public bus file repeats readings under opposite directions, so its 7,314 would become 10,376.

## Choices

Only the first option of each row was built.

| question | taken | not taken, and why |
| --- | --- | --- |
| a code that outlives a longer list | each name takes the next numbers for its combinations | a mixed radix changes every stored code when a list grows. Bits for each list do not fit 128 combinations in seven. The price is that codes depend on a dataset's history |
| a gateway that has not heard of a declaration, and would drop the tag for good | that entry replaces the open streams, and each write names its tags | a fresh round before parsing would slow every write. The price is a 503 for writes under way |
| the lowest tags of a cut that comes in pieces | wait for all its slices, and divide the rows by hash | pieces follow a node's memory, so settling each by itself lets replicas disagree. Changing a stored row fails once it has spilled. The price is that a tagged cut is held whole, encoded |
| testing a row | a pass of `markBelow` for each end of a range | a table's look-up needs a segment's planes transposed |
| a `where` for each region | a condition of that place | grouping regions by `where` would part neighbours that share leaves |
| the commands, which parse by themselves | `GET .../tags`, open to any right | a token that only writes may not list the datasets |

## What it costs

One node of 4g had three cores of a machine whose load average was 40 to 60, so read only large ratios. It held 56 million rows: ten minutes of one city with 460,000 cars. Boxes were new, and asked one at a time.
Each `where` had a random quarter of the circle and a class. Figures are the process's CPU ms a query, and then the p99.

| | street, 30,000 rows | district, 600,000 | city, 17 million |
| --- | --- | --- | --- |
| plain | 1.4; 6 | 1.7; 7 | 5; 24 |
| `min_value` | 1.0; 6 | 2.0; 10 | 12; 32 |
| `where` | 1.1; 6 | 3.5; 17 | 49; 75 |

11,500 road segments, each with its own arc, took 0.5 to 0.9 s, and 0.6 to 1.7 s without.

**The aim of 2,000 such queries a second at a p99 of 50 ms was not run, and a city's box misses it even alone.** A `where` reads every row. A prototype with tags of 5 bits and totals for each cell, minute and combination took 2 ms for a city,
but any arc needs 361 sets of totals. [Filters as boxes](filters-as-boxes.md) took it from there.

Without tags, the commits before and after were compared twice. `RegionBench`'s plain boxes, both builds at once on each of three cores, took 69, 77 and 82 µs before, and 81, 59 and 68 after.
Freshly started nodes, alternately, took 882, 802 and 914 µs for a plain query before, and 1,036, 1,122 and 980 after; for `min_value`, which ran next, 504, 516 and 430, against 526, 546 and 394.
The plain figures are twice those of the dearer query, so they probably hold the compilers' work, but they were higher in all three pairs. A load, with the node's start, took 7.4 to 11.6 µs a row before and 6.9 to 8.6 after. A quiet machine should settle it.

## Checks

`TagsUnderFaultsTest` passed 1,000 seeds. It catches streams that stay open at a declaration, and a cut whose first tags win.
A node of 512m took 6 million rows, each reading twice with other headings, and a filter then counted the expected 116,669. The oracles of `chaos` and `bench` know no tags.

## Two ways to wrong tags

The Kafka ingest kept a dataset's tags for a second, so records that were produced just after a declaration lost the new tag for good. It now gathers a batch, asks for the tags at a fresh cut, and only then parses.
That costs one request a batch, and polling no longer overlaps writing; neither cost was measured. Asking after each poll would have cost a request for every 500 records.

`recover` saved every copy of a reading, so a resend that was still in the buffer could lend its tags to the restored one. `SalvageTest.aResendInTheBufferLendsNoTags` showed it.
Now `node.FirstTags` holds back a tagged dataset's buffered rows, and gives each reading the tags of a tile that has it, or else the lowest of its earliest cut. It uses the replicas' own `LowestTags`. Only the first option of each row was built.

| question | taken | not taken, and why |
| --- | --- | --- |
| where to settle it | in the salvage | saving pages in the order of their cuts fails, since `restore` joins pages and sends several batches at once |
| a buffer that exceeds the memory | pieces by hash, of a sixth of the heap. Each reads the buffer again, and the tiles whose times meet the buffer's | a sort on disk needs room on a machine that has just failed. An index of the tiles is far larger than one of the buffer |
| a chunk that the ledger has trimmed | it counts at the trim point. This matters only if its tile is lost | leaving it out would lose the last copy |
| any other chunk that the ledger does not list | it comes last, by stream and index | putting those of forgotten streams first would let a write that never counted beat an acknowledged one |

Without a current ledger, nothing on disk orders two streams' chunks. `recover` then exits with 1 anyway, and its warning names this case.

The test of a tile against the buffer found a worse fault: `RunSalvage` never read the column of tags, so `recover` saved every sealed reading with null tags, and exited with 0. No test had taken tags from a tile through `recover`.
