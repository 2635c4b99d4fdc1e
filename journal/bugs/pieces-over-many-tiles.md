# A few viewers of a heat map over many tiles ended the node

**Found by** an independent test of queries.

**How it showed.** Four clients asked a `512m` node for 32 pieces over 80 tiles. It ran out of heap, though each answer was 1.2 MB.

**Cause.** The gateway kept every tile's cells of every piece until the reply was printed, 90 MB a query, and charged for one tile.

**Fix.**

- `PieceShares` adds a piece's shares up once about two full tiles are waiting. A piece then holds about the 32 bytes a cell that its request has leased.
- Kept pieces are found faster than a main loop adds them up, so the same bytes could have piled up in its queue, for grids too. A search's turn now ends at
  a page of results, and the next is queued behind that reply. This paces a node's searches for its own queries. For another node's it only bounds each message.

Totals for every cell from the first share on would have been simpler, but take 160 KB for a piece however empty, and put the usual frame of one or two tiles on the main loop.

**Cost.** Frames over more than three full tiles are added up on the main loop, as grids are. That was not timed.

**Test.** `ManyTilesHeatMapTest`. Without the fix one piece held 1.3 MB, and one message 5 MB.
