# An export outlives a node

## The problem

Three known issues had one root: a scan lived on one replica, in that replica's own order, with its unsaved rows on that replica's heap.
So an export broke when the node restarted, a slow export made the node break off later ones, and a search that found nothing sent nothing.
A night's backup takes hours, so each of them would have met it.

## Taking over

A cut is gone from a busy tile within seconds, and a row's stored cut is only an upper bound, so no replica can rebuild an old cut. All replicas must hold it from the start.
That triples what is pinned. The harder question was where the second replica should begin. Only the last option was built.

| option | verdict |
| --- | --- |
| Send the tile again | Right for a backup, where repeats count once. An export would repeat rows, and a tile has up to 128 million |
| Sort every tile | Costs a sort of all rows, for a failure that is rare |
| Divide rows by hash | Each division reads the whole tile |
| Make each page a box | Needs no memory, but a page has 26,000 rows and a slab 550,000, so every leaf is unpacked about twenty times |
| Spool each tile on the gateway's disk | Delays the first byte, and writes everything twice |
| **Sections of half a million rows, and their hashes** | 4 MB on the gateway. Sections come from exact counts, so replicas agree on them without talking |

Equal hashes cannot drop a row in silence: the gateway would leave out more rows than it had sent, and it checks that number.
Counting goes round the hot index's record of demand. Otherwise a backup would have made all old bins look wanted.

## Slow readers

Breaking off the oldest in place of the newest only changes the victim. The rows that a slow reader keeps on the heap now go to a file with no name, and the three rules about
whose export to break went with that. Only a full disk still ends one.

## Staying alive

CSV has no comment, and HTTP no empty chunk. Interim replies work only before the head, and Python's client knows none but 100. Leading zeros in a chunk's size keep TCP alive, but Java's client never sees them.
So the header goes out a byte at a time, which lasts eight minutes and changes nothing. After that, or after the first rows, it is an empty line, which `gridfold export` removes again.

## What went wrong

- The first test of the spill looked for its file among the mapped ones, and the simulated disk lists only those with names. It now reads a counter.
- The empty lines would have kept `export -o` from recognising its own earlier file. That was found by reading.
- Sections were a quarter of `tile-max-rows` at most, and each ends a page. With tiles of 500 rows over a link of half a second, the sparse export's trial took 721 s. A section now has a few pages' rows at least, and it takes 135 s.
