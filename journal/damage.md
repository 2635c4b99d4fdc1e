# Damage never looks like less data

## The problem

Every start was treated as if the disk were old, and peers made good the rest. That is wrong where there is no peer. One
flipped bit in a lone node's ledger made it ready with 1,100 of 2,000 readings, and it deleted the tiles that the shorter
ledger did not know. `recover` dropped a whole tile for one bad bit, and exited with 0.

## Telling a damaged last record from a torn one

A whole record after a bad one proves damage, since each is synced before the next is written. That leaves the last
record, and a log that is cut short, gone or old.

| option | verdict |
| --- | --- |
| Call a bad record of full length damage | A power loss can leave a hole in one, so a sound node would stop |
| Append a mark after each sync, without syncing it | Free, but a power loss takes the mark, and a cut takes both |
| Compare with the tiles and the identity | Kept, as a second check. It misses all that is only in the buffer |
| Sync the last index to a second file | **Chosen.** Every flipped bit and every cut of a test log stops the node |

The second sync is paid only by a ledger of one member, which is for development. Three members ask each other, as before.

## A folder that is ahead of the ledger

Comparing at each start is not enough. A start adds cuts before it can compare, so a supervisor that restarts the node
would lengthen the ledger until it passed. The first verdict is therefore written to the file `stopped`. While that is
written the node counts as unregistered, because a registered one would answer from the short ledger meanwhile.

## The dictionary's directory

A directory entry had no check of its own, so a flipped bit could make it name another sound page. Putting the page's number
in its check needs a new format, leaves released segments open to the fault, and must wait for the end of a rolling upgrade.
But pages lie end to end, so only the right page ends where the next begins. That check costs one more word's read, and
needs no new format. It takes ids whose pages are a power of two long to show the fault in a small segment.

## Keeping the old copy

Swapping two folders takes two renames, with no copy in place between them. Segments do not know their own numbers, so the
copy's move in beside the old ones under unused numbers, and the manifest's rename is the swap. The price is room for both.

## What `recover` does with a bad block

A leaf that fails its check is never used. A block of cells or a trailer holds no readings but hides thousands of sound ones, so
each of its bits is flipped in turn until its check passes. One flipped bit thus costs one leaf or the rows of 32 sensors at most.
A segment whose end is gone has lost its sensors, and nothing of it can be saved.

Half a record at the end of a buffer file is usually a write that was never acknowledged. A file that was cut short looks the same,
so it counts as left out. So does a missing manifest, even if every segment beside it is sound.
