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
