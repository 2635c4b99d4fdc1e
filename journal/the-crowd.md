# A crowd in one district

## The problem

A third of 20 million cars move into a district 3 km across, and half of the queries follow. On 30 machines
at 10 x that refused over half of all queries, took 114 of 120 cores and four times the messages, went from
52 tiles to 172, and had not recovered after 80 s.

## What it was

Only seven machines could be had at first, so the cause was sought on 12 nodes at 4 x, two to a machine,
with every message counted by kind. The old code (15acc43) did not collapse there, but it showed the parts.

| | before the crowd | 20 s into it | 60 s into it |
| --- | --- | --- | --- |
| cores in searches | 1.9 | 15.7 | 21.6 |
| shares of queries a second | 9,300 | 34,000 | 32,000 |
| reads cancelled a second, mostly second tries | under 500 | 1,500 | 3,500 |
| chunks pulled from the buffer a second | about 0 | 13,400 | 9,500 |

- **The search was the largest cost**: 3.5 ms for a crowd's query against 0.2 ms. Its boxes are all new,
  and every edge runs through dense rows. The first guess had been that messages were.
- **Moves never ended, and each was dear.** A newcomer copied a checkpoint up to 30 s old, and then had
  30 s of the whole cluster's buffer read and sliced for it.
- **Every tile was redrawn** for the sake of one or two, so queries far from the crowd met twice the tiles.
- **Second tries grew with the load.** A replica that was 15 ms behind made the gateway ask the next, and
  when all are behind, all three do the work.

The collapse itself was not run again on the old code, so how much each part gave to it is not known.

## Options

Each row is one run on those 12 nodes, on shared hosts. The store's searches got cheaper between the rows
too, so they overstate what these changes did.

| design | query p50, p99 once crowded | search cores | busiest node's | tiles |
| --- | --- | --- | --- | --- |
| redraw the whole layer (15acc43) | 37, 218 | 16-22 | 2.1-2.9 | 24 to 48 |
| divide only the hot tile, into pieces of twice the usual rate; a budget for retries; replicas chosen by open shares (c308b35) | 22, 89 | 12-18 | 2.0-3.0 | 13 to 18 |
| pieces of the usual rate; a lottery by speed; a fresh checkpoint for a copy (26ca655) | 20, 80 | 9-14 | 1.3-1.9 | 24 to 33 |

**A wrong guess: few large tiles with many readers.** It halves a query's shares, but a share's message
costs an estimated 0.1 ms and its search 0.5. Each reader also writes all the tile's rows. Five pieces on twelve
nodes were lumpy, so some nodes had twice the mean. And a slab holds a fixed number of rows, so by
arithmetic a tile a quarter the size halves the leaves that a box's edge meets. Readers are now added only
where they leave a node cooler than the replicas are, which in practice is the old tile under the crowd.

**Counting open shares** to choose a replica failed for a plain reason. A gateway has about one share open
at each peer, so the count says nothing until the peer is 40 ms behind. The lottery uses the time that
answers take, and a hash of the box, so a box keeps its replica while the speeds stay alike.

**Only the hottest tile** was divided at first. The crowd lay across two, and the second waited 10 s for
the next look, at p99 490. Now all tiles at 1.9 times their share go together.

With all of it, 28 machines at 9.3 x had no miss, and the last query over 200 ms ended 4.2 s into the drill.
That was with 80 s of history. With ten minutes, on 30 machines at 10 x, 5,761 queries were refused in the first
20 s. The likely cause is the old tile under the crowd, which is then far dearer to search and to copy.
[More machines](more-machines.md#the-crowd) goes on from here.

## Silence and retries

A peer used to be silent once a probe had gone unanswered for 15 ms. Now each false alarm raises that peer's
limit by half, and the limit halves every 3 s. A mean of the probes' times was not used, because one long
pause would then blind a node to the next. A silent peer is still passed over at no cost. Retries to a live
one come from a budget of a tenth.

The first simulated test of this slowed every message to 40 ms, and it passed with both mechanisms taken
out (87 to 96 shares for 100 queries). A fresh-cut round slows as much as the slices do, so no replica was
ever behind. With most slices lost as well, the shares go from 94 to 191 without the budget, and to 130
with it.

## What dividing one tile changed

A layer no longer has to cover the world. The planner works on a *sheet*: the tiles that end at the same
time. It may redraw the whole world only if no tile in that time ends later, or it would leave a hole. An
older leader would not check that, which is why the peer protocol's version rose. The ordinary seeds write
too slowly ever to divide a hot tile (0 times in 600), so `crowd_with_faults` does it under their faults.

## Beyond the first two minutes

The run above had seemed to settle. Run for four minutes at 10 x, the crowd took all 120 cores and up to a third
of the queries were refused throughout, though the feed was held. A saturated node spent 79% of its time
searching, and a third in fetching leaves. So the load is spread, and there is too much of it.
[Speed of the whole system](system-speed.md) has the layouts that failed to make those searches cheaper.

On true four-core machines the same crowd **stopped all writes for 130 s**, with "the buffer is full" while no node
had an unsaved row. Two faults met:

- A node that is copying a live tile holds the trim point, and overloaded tiles were given one reader after
  another. Optional moves now pause while the buffer is half full. Leaving newcomers out of a node's durable cut
  was rejected, since the trim's safety rests on that figure.
- The buffer's limit followed the number of open streams. When writes were held the streams closed, and the limit
  fell from 24 GiB to 4 under 8.5 GiB of chunks. It is now each node's real share.

`BufferFillTest` has both faults. Repeated on four-core machines at 22e36e8, the crowd no longer stopped writes.

## One busy node beside two with room

In a rolling upgrade under a crowd, the newest node refused 678 queries while its peers were 52 and 72% busy. It passed on
half of its boxes at most, and serving the newest first made its own times look good. A node whose oldest query has waited
150 ms now sends all new ones to prompt peers (d626e22).

This was staged with one node on one core and two on four: `bench --scale 0.25 --preload 4m --cores 0,1-4,5-8 --memory 4g
--duration 8s --queries 4000,10000,15000,20000,25000`. Both builds ran side by side, and then with their cores swapped.

| build | queries missed, in each run | p99 at 4,000 a second | at 10,000 |
| --- | --- | --- | --- |
| f3fadab | 4,960 and 4,804 | 17, 35 | 54, 602 |
| d626e22 | 0 and 0 | 227, 30 | 393, 204 |

The first run's slow steps had a merge lag of 5 to 10 s, left by the preload. The upgrade [still failed](final-check.md) on
slower machines, where all three nodes were 80 to 92% busy and no peer had room.
