# A second review of 0.4.0

Someone who wrote none of it read the server's and the client's changes since 41ebc75, and every test that was changed.
One leak was found, and one check that had become weaker. No wrong total, lost row or unsafe read was found.

## The leak

An answer's `stats` counted rows outside a token's area. For any box, `rows_buffered` gave all of a tile's newest rows, and so
its write rate. With `min_value`, `rows_scanned` told whether a cell across the area's edge had such a value. A token with an
area now gets zeros, also in a watch. The time that an answer takes still depends on those rows.

Nothing else was open. Each route claims its place before it asks, a hole adds nothing to a region, line protocol checks
the name that it writes to, no error names another dataset, and homes are kept from narrowed tokens.

## Suspicions

| suspicion | why it holds |
| --- | --- |
| A kept piece has rows that a pinned version lacks, or that a retention has dropped | A state serves only a version that has all its rows and the later ones in tails, and only for the same edges and place. A moved tile has a new store |
| A search reads a bin whose group was dropped | Its window is cut to the time of the drop, inside its epoch. It reads that time's bin and the table before it, and both stay. Saved totals are learned only within the window |
| An overview answers for part of its period | A period that an edge in time crosses gives way to its slices before the descent. Scans and the search for repeats never enter an overview |
| One sensor has several codes in a segment | The search for repeats compares the text |
| A relay gives old slices a newer map | A replica then only waits longer. Slices that were cut for a wider box still cover the narrower one. The oldest map would have been unsafe |
| `Withdraw` drops a batch that was acknowledged | It reaches only a copy that waits for credit, and has no chunk |
| Homes or passing on give an older cut | Both only choose a node, which then gets a fresh cut. The client dials no address from a header |

## Runs

| run | result |
| --- | --- |
| A store on real threads, whose pool overwrites what is freed: pieces, grids, ranges and regions at pinned versions, while rows were folded, sealed and trimmed and bins were dropped | 558,534 questions or sets of them, all equal to brute force |
| 350,000 rows written by 0.3.1 and opened by 0.4.0, then 250,000 more, and then all again, with regrouping and a split | The same export as 0.3.1's. Every answer was exact, and no row came twice |
| 420 seeds of the simulation with relays forced on | None failed, with 32,440 slices relayed. Ordinary seeds have too few nodes to relay often, so CI rests on `LargeClusterTest` |

`DroppedBinsTest` now asks every kind of question at the index's first moments.

## Changed tests

| change | verdict |
| --- | --- |
| `chaos` waits for healthy tiles, not for `unchecked_tiles` | **Weaker** for a tile's fourth replica. It now waits for all |
| The same in the simulation | As strict: it wants every replica healthy, and that now means checked |
| The page's tests, split by subject | As strict. The range of time has one more case |
| `BruteForce.verifyRegions` draws ranges of values | Some questions that had none now have one. Over half still have none, and grids were added |
| `RecoveryIT` without the right to write | Stricter |
| `SecretsFolderTest`, `PiecesTest` | As strict: they compare exactly, with the new lines and steps |
| `ScopeTest` waits for a stream's end before it drains it | As strict. It fails where it hung |
| `WarmUpProgressTest` removed | It came and went with catching up before warming up. `EarlyClientsTest` has what remains |
| Planted bugs of tokens, slabs and damage, refitted | Each plants the same fault in the new code |
| Seeds side by side, renames, new fields and constructors | No assertion changed |

## The last changes

Someone who wrote none of them read the server's changes since 63716062, and every changed test. No wrong total, lost row, unsafe read
or endless wait for readiness was found.

| found | mend |
| --- | --- |
| An export mapped every segment of a tile and fetched its sensors, whatever box it asked for | It skips the segments outside its box. `UnreadSegmentsTest` failed before |
| No test of locators noticed a damaged one that was never replaced, since new segments' locators passed for it. That was so before, too | A test with no new segments, and a planted bug |
| A planted read of dropped slabs crashed the test's JVM, which counted as a broken trial | `DroppingTest` catches it by an assertion |

| run | result |
| --- | --- |
| 241 stores with every kind of disorder, small pools, up to one allocation in ten refused, and a reader on another thread | 13,339 sets of questions equalled brute force, across 55,571 refused allocations and 449 trims of stripes |
| 3,150 seeds, 150 of them with a crowd | None failed |
| 60 planted bugs, of the hot index and of every changed class | All are caught, with the mend above |

| changed test | verdict |
| --- | --- |
| Every fourth seed replaces a node | Stricter |
| The hot index's bound is 31/32 of its pool | As strict: it is the new limit, and the test fails without that limit |
| A backlog's lane needs 3,000 rows, not 10,000 | As strict: it fails if idle lanes never end |
| Damaged locators get three times the rows | As strict: it fails if damage hides a repeat |
| The cost drill has no witness | As strict: 201 answers still equal a scan. Its limit now holds in three phases, though for another workload |
| A restart's warm-up lasts 5 s | It follows the default |
| Two tests of new layers were removed | They came and went with their rule |

Two things were seen in the code, not tested, and left:

- A group's first bin that is tried again may take another block for its extremes. The spare one stays until its slab goes.
- After a drill has paused folding, tails keep the builds' share of the heap until seals draw level. A flood could prolong that.
