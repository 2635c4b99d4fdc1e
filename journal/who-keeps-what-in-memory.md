# Who keeps what in memory

## The problem

Queries reach back 19 minutes. At 4 x that is 1.82 billion rows, or 14.3 GB a replica at 7.8 bytes, and a node of 13g has a pool of 9.1. In 0.4.1 a full pool dropped the oldest bins on all three
replicas alike. So the first byte too many sent every series to the segments, and soon every query: p99 went from under 50 ms at 1.5 x to 414 at 2 x.

On three nodes, one minute of one replica of every tile takes 0.25 GB of each node at 4 x. The pool has room for about 32 such minutes after its holes.

| keeper; second; third | minutes | by arithmetic, fits up to |
| --- | --- | --- |
| 19; 19; 19 | 57 | 2.2 x |
| 19; 19; 0 | 38 | 3.4 x |
| 19; 11; 0 | 30 | 4.3 x |
| 19; 0; 0 | 19 | 6.7 x |

Fewer copies are not free. In a trial on 0.4.1, an index on two replicas saved 260 ns a row in folding, and passing queries on cost 80 to 320 ns a row more than that. So the copies must go only under pressure, and with no setting.

## The choices

[Storage](../docs/contributing/storage.md#when-memory-is-short) has the rules. Only the way that was taken was built.

| question | taken | the other way, and why not |
| --- | --- | --- |
| who decides | each node, from the map | the leader, through the ledger. Nodes differ in memory and tiles, and it would add entries and a delay |
| the order of dropping | by whether bins are asked for, then rank, then age | a score, of the share of queries that reach an age times a weight for the rank. For Kestrel it keeps the third's newest ten minutes before the second's oldest nine, which saves messages but leaves a dead keeper's series on disk. It also needs a histogram and three weights |
| how a gateway with no replica learns who is warm | three bits in each reply | a mark for each tile that expires. With 30 gateways, 120 tiles and 10 s, 360 searches a second would go to files just to find out |

## What went wrong on the way

`ShortMemoryTest` has three real indexes of different ranks in one small pool. It and the older `DroppingTest` found four faults in my first form.

- **Demand was a time, and should be an age.** A window that trails the feed was remembered where it had begun two minutes earlier, so a keeper held 21 minutes for 19. In the test a pool of four windows did not hold three.
- **Room was made in steps of a sixteenth of the pool.** A load would not go below a quarter of a slab, which can be larger, so a promoted replica never became warm. Room is now made for the load that is wanted.
- **A load that found no holes gave up** until the next checkpoint. It now tries half as much.
- **That made a loop:** in a pool with bytes but no holes, each dropped bin was loaded back before the feed could use its room. Loads now stop at seven eighths of what the pool held when it last ran out.

The simulation found a fifth. Replies say only what a node has been asked for, so a second that nobody had asked passed for warm at times older than any index reaches. A gateway whose own replica would not load
those times now goes straight to the keeper.

## Whole runs with room to spare

Two single runs of 838fd15b, with three nodes of four cores and 13g, 52 GiB in all, and 19 minutes stored. Tests ran on twelve other cores of the machine, so these are no benchmark. All three replicas stayed in memory,
at 24 bytes a reading, and a copy took 9.0 bytes of disk. Each run's 66 checked answers were exact.

| load | query p99, ms | acknowledgement p99 | cores | refused |
| --- | --- | --- | --- | --- |
| 1.5 x, seed 930001 | 10.7 | 36 | 3.8 | none |
| 1 x, seed 930002 | 7.5 | 53 | 2.6 | none |
| then the storm, by minute. Its 96 million rows were stored after 154 s, for a target of 120 | 108; 108; 79 | 150; 101; 87 | 9.0; 9.2; 6.5 | nothing live |

## What is left

- A tile that is no longer written counts its demand from its last row, so it keeps up to a minute more than it needs.
- A node that returns gets its ranks back when it is marked up, before it has loaded anything. Replies keep queries away from it, but the others may drop what they had loaded in its place.
- Ranks go by tiles' numbers. That is exactly even on three nodes, and only even on average on many.
