# The intake buffer

## The problem

Nearly all new readings fall in the newest seconds of a few cities, so any division of the writes by
place or time has a hot spot. An acknowledged reading must be on two machines and in every later
answer, once, whether or not it has been merged into cells.

## The choices

These come from the starting design. They were weighed by reasoning, and no other option was built
or measured.

| question | chosen | why |
| --- | --- | --- |
| Where does a write go first? | To a random prefix | Place and time play no part, so there is no hot spot, and a slow prefix can be passed over |
| What does consensus order? | Cuts, never rows | The data at a cut is then a fixed set. Any copy may answer for it, and any later step may be repeated |
| How does a stream recover? | It does not: the ledger closes it at its committed length and opens another | What lay beyond was never acknowledged, so a stream needs no election |
| How does a query see unmerged rows? | A replica whose slices are late reads them from the buffer once, and keeps them | Scanning the buffer for each query would repeat the work, and would have to remove repeats too |
| How do rows leave the buffer? | The ledger trims it up to a cut that the tiles hold in files | There is no copy and delete between which a crash could lose or double a row |

## What it costs

A chunk touches nearly every live tile, so each is sliced and sent a second time. The buffer cannot
be trimmed past its slowest tile, so it needs bounds of its own, in bytes and in cuts: see
[faults found by reading](faults-found-by-reading.md). The [simulation's drills](../docs/contributing/simulation.md#drills)
stop the merge workers for 30 s under the full feed, and no query is refused.
