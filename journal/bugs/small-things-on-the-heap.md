# Four things held memory outside any account

**Found by** reviews of the design. Each was shown in the simulation or on a class alone. None was run to a full heap on a real node.

| what grew | fix | test |
| --- | --- | --- |
| `IntakeLog` kept the place of every trimmed chunk until its 64 MiB file went: some 700,000 at one row a write | A file also ends at one record for each 16 KiB of `memory-bytes` | `SmallThingsTest` |
| A node that was far behind listed every chunk once for each tile that it touched | `BacklogRoom` bounds the node's lists. A follower notes the first cut that it had no room for, and lists more from the ledger as it applies | `SmallThingsTest`: 407 chunks, against 1,978 without the bound |
| A small node regrouped a larger node's segments, with tables sized for the largest | It leaves out those that it does not merge either | `RegroupingTest` |
| A bin of the hot index that was tried again took its first blocks again | It keeps those that it has | `ExtremesTest` |

**Cost.** Slices that are pushed for a cut that is not listed are dropped, and pulled later. Tiny writes make more files in the buffer.

**Left.** After the drill that pauses folding, a flood may prolong the tails' loan of the builds' share. Only that drill can start it, and it was not reproduced.
