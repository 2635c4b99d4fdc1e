# Slow exports beside a feed ended the nodes that held the tile

**Found by** an independent stress test.

**How it showed.** Each slow export added about 5 MiB to all three nodes of 512m, which exited after 30 to 37.

**Cause.** A spill moved a pin's head and tails to a file, and then counted the pin as nothing. It still had the whole table of sensors of each slab with unsaved bins. Cursors were not counted either.

**Fix.** A spill takes a slab's bins from the files that have been written since, and writes the others with the tails, so it keeps no table. A closed slab or store lets go of its own.
`ScanMemory` counts pins and cursors. Past their share, pins spill and idle cursors are dropped. Past half of the tails' share as well, no scan begins.
A small node's cursor unpacks 2,048 rows at a time, not 32,000.

**Failed attempt.** A store that forgot its tails as it closed broke the rule that its version stays whole for five seconds, which `DurabilityTest` caught. It now does so after those.

**Checked.** The script held through 45 exports, with no full collection.

**Cost.** A spill may now write unsaved bins. A stream leases up to 12 MiB at a large gateway, not 4, which is nearer to what it can hold: a node of 4g takes a third as many at once. Exports from small nodes have smaller batches and sections, which was not timed.

**Tests.** `HeldRowsTest`, `HeapSoakIT`, `SpilledVersionTest`, `SlowExportsTest`. Three tests of the last expected a spill while the store still held the same rows. They now write until it has let go of them.
