# A read that waited lost rows to its tile's smaller box

**Found by** the simulation's seed -480, one of 1,050, in the full checks. It came with [the gate](../the-lane-and-the-gate.md), and is in no release.

**How it showed.** A query counted 346 readings where a scan had 396. Two of its shares had waited 30 and 55 ms for a search thread.

**Cause.** To bound memory, a waiting read now keeps a handle in place of a version. The replica swaps the newest handle's version whenever its store has rearranged itself, which was safe while a read took the version at once.
But a rearranged version has the same readings only within the box that the store retains. So a read that was checked against the old box could search a version that had dropped the rest.

**Fix.** When a tile's box shrinks, its replica starts a new handle for the same cut. The earlier reads' handle is then never swapped, and is counted and freed like any old version.
With the fix the seed's trace is the same up to that answer, which is then right.

**Test.** `VersionsTest`, and the seed, which fails without it.

**What it says about the checks.** An earlier sweep of these seeds on the gate's code had passed, and so had three records on real nodes. An unrelated change of timing in elections brought it out. A change to how reads hold versions deserves many thousands of seeds.
