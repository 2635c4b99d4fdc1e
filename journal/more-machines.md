# More machines

## The problem

Ten times the machines gave 2.9 times the queries, and 10 x was not held on 30 four-core machines. A reading of the code
had named six limits. This entry works out what each should cost, and then what a profile showed.

All runs are on virtual four-core machines whose traffic goes through a tunnel on their own cores, with
`bench --seed 16 --preload 0`. Their speed drifts by a third within an hour, so differences of a few ms mean nothing.

## The roofline

At `N x` on n nodes there are S = min(n, 2N) streams and T = min(2n, 10N) live tiles on H = min(n, 3T) holders. Cuts are g
apart, and a node's fresh-cut rounds r apart. The days stored add nothing to this; see [thirty days](thirty-days.md).

| a node sends, each second | before | now |
| --- | --- | --- |
| batches and their replies | 800N/n at most | the same |
| chunks, syncs and reports, as a writer | 5/g | the same, with g doubled up to 25 nodes |
| slices, as a writer | H/g | the same, or √n/g and as many for a relay once slices are small |
| asks for credit, as a writer | 8 to 66 times H | the same times √n, over 18 holders |
| reads and results | 2.4 x 2,000N/n x (1 - 3/n) | a fifth of that for a client that goes to the holders |
| asks for a fresh cut | 2/r | the same, with r doubled up to 27 nodes |
| their answers, as a voter | 2n/3r, which was 3,300 | 1,700 to 2,000; over 36 nodes √n takes the place of n |

| CPU, measured | |
| --- | --- |
| a message, at each end | about 130 µs, of which half is the tunnel |
| a byte, at each end | 5 ns. A row is 34 bytes on 5.4 legs, and 75 as CSV |
| a row | 1.4 µs on each of three replicas, 0.3 in each copy of the buffer, 0.8 at its gateway |
| a query | 300 µs for its request, and 200 to 450 for its search |

So a row costs about 8 µs in all, and **10 x is 32 cores of rows before any query**. Queries add 13, and messages 0.6 to 1.1 on each
node. That is 57 of 15 machines' 60 cores, and these machines stall beyond about 85%. 15 of them took 6.1 million rows a second with no queries.
10 x on 15 therefore needs a cheaper row, whatever is done about messages.

A message costs as much as 26 KB do. A relay adds a leg to each row, so it can pay only where a slice message is far
smaller than that. It is about 20 KB on 30 machines at 10 x and on 50 at 30 x, and under 1 KB on 1,000 at 50 x.

## What the profile showed

15 machines at 5 x, after a preload of five minutes, had a p99 of 95 to 170, and **doubling the queries did not change it**. None of the six
limits was the first cause. The balancer was: it kept moving live tiles. Each move cost its new node a core for a minute, to copy, catch
up and build a hot index. Until then the tile's searches were slow, so it looked hotter, and moved again. One node was left with no tile and another with 1,774 shares a second.

| cause of a move | change |
| --- | --- |
| a fifth over the mean, for a moment, by a figure that is wall time | twice another node's load, for 30 s |
| a node counted as slow at 500 ms of lag, which a backfill is allowed to cause | 2 s |
| the first tile's heat kept its three nodes out of the first layer | an old layer's heat is left out when its successor is placed |
| voters counted 0.02 cores for each node, which emptied them | 0.01 |
| a new tile had no rate yet, so it was moved for its size | not until a trim has passed it |

## Each change

15 machines at 5 x, with two minutes in the window. Each row is one run of two steps. The last also has other work on the search and the scheduler. In the first, the
client loops ran at a kernel priority that they do not usually have, which gained about 5 ms at p99 when tried by itself.

| | query p50, p99 | the same at twice the queries | ack p50, p99 | JVM cores | messages/s, busiest |
| --- | --- | --- | --- | --- | --- |
| before (41ebc75) | 12.8, 56 | 19, 75 | 43, 102 | 19.0 | 12,100 |
| cuts and rounds half as often, a beat, few moves | 13.0, 49 | 16, 81 | 61, 112 | 17.5 | 9,500 |
| and the client goes to the holders | 10.1, 30 | 12.5, 45 | 58, 102 | 16.9 | 8,100 |
| and the leader waits for most streams | 9.2, 23 | 10.4, 29 | 48, 88 | 16.5 | 7,600 |

**The beat.** A write waited for a batch, a chunk's gap and a cut's gap in turn. Writers now make their chunks just after a cut,
and the leader cuts when they have reported. The first version cut at the old deadline at the latest. Whenever a chunk's way
took longer than that left it, every chunk missed its cut and waited for a whole further one. The round that confirms the cut is still in series.

**Slices: two steps against direct pushes.** On 30 machines at 10 x, with the shuffle forced on:

| | slice messages/s of a writer | MB/s it sends | cores: JVMs, a machine | query p99 | ack p50 |
| --- | --- | --- | --- | --- | --- |
| direct | 680 | 29 | 33.8, 1.95 | 31 to 35 | 64 |
| two steps | 340 | 33 | 34.7, 2.0 | 40 to 46 | 69 to 80 |

The shuffle lost, as the roofline said that it would. It stays for over 36 holders that would get under 6 KiB each, which
only the simulation has reached. To repeat the trial, remove those two tests in `Shuffle.send`.

**Batching queries was not built.** At 10 x on 30 machines a pair of nodes exchanges 32 reads a second, so 10 ms of waiting
would join about one in seven. What a round releases together already shares one write. **Passing whole queries** saves
nothing either: it is still one message each way, and rounds are shared. Only the client can remove them. With
`Gridfold-Homes`, four queries in five need no message. The rest meet tiles on several nodes, or are the one in 16 that goes anywhere to learn.
A window over two layers would undo that, so a layer that is only full goes on with the same boxes on the same nodes.

**Two limits were none.** A chunk's tiles are kept as runs, and at these rates they are one run, so a cut costs a node
its own tiles and one pass over the live ones. Credits had already
confined a late tile to its own dataset. The one trim point remains: a chunk holds rows of every live tile, so a point for each tile would free nothing.

## The crowd

A third of the fleet and half of the queries move into one district, on 30 machines at 10 x. These runs had one to five minutes of history, and
were stopped before their checks. A checked run of ten minutes refused a tenth: three in ten in the first minute, hardly any in the fourth, and more again as the window filled.
With a machine of its largest tile lost too, it refused 18%, and no acknowledgement took over 2.4 s.

| change | queries refused | then |
| --- | --- | --- |
| none | 60%, with no end in a minute | writes took 30 s. Every piece had 3 to 13 replicas, and more were being copied |
| an open tile gets a reader only on a node that is half as loaded; two neighbouring pieces share their nodes, and none has the voters' | for 45 s, then now and again | p99 260 to 400 |
| no `EndRead` for a brief read; asks for credit through relays; a closed tile's last bins closed; a quicker scan of tails | for 45 s, then now and again | p99 150 to 290. A node sent 6,500 messages a second, down from 9,500 |
| the same code but for the last two, in another run | 20%, with no end | the closed tile under the crowd got no reader |
| a closed tile may treble its readers at once, on any cooler nodes | for 40 s, then none | p99 140 to 220; that tile had 27 replicas |

**Readers fed the overload.** A search's cost is wall time, so when all nodes are short of cores every tile seems hot. Each new reader
then copied the tile, caught up and built an index. **The closed tile was the opposite case.** Every query of the crowd meets it for ten minutes. The rule had
compared the newcomer, with its share, against the replicas after one more reader, and so refused the first of the nine that were needed.

**It still does not fit.** A crowd's query has about eight shares on six nodes. Its messages alone are 3 ms of CPU, and its searches 1 ms at first and more
as the window fills. With the feed that is all of 120 cores. Larger pieces would meet fewer nodes and scan longer edges, and more replicas would write the rows more often;
by arithmetic neither gains. With ten minutes of history the closed tile has 50 million rows, and its readers took two minutes to arrive.

**One replica of three did most of the work.** `sim --drill crowd_cost --nodes 30 --scale 10` showed a node twice as busy as the median. A share's replica
was chosen by the west edge of its box, so that a saved box keeps its cache. But a box that covers that side of a tile is clipped to the tile's own edge, which is the same for all.

| a query of over two shares goes by | busy: median node, busiest | reads a second | writes that carry them |
| --- | --- | --- | --- |
| its box | 107%, 216% | 60,400 | 38,500 |
| its gateway's number | 116%, 136% | 61,300 | 28,800 |

The drill flatters the gain, since its searches take no time, and real gateways also avoid a replica once it has a queue. It also prices every share as a whole search, and sends queries to any node.
The change has not run on real machines, and the median says that the crowd still does not fit.

## A thousand small nodes

The first cold start into 1 x stored an eighth of the feed, and did not recover in two minutes. It had three causes.

- **Relays dropped late replies.** A relay answered its writers after one cut's gap, and on starved machines no reply came in that time. So credit
  came back only by the direct asks that follow four failures. A late reply now serves the next writers, and relays are used only where they halve the messages.
- **Readers**, as in the crowd: tiles had up to ten replicas, and credit waits for most of them. None is now added while a replica lags, or in the first two minutes on small nodes.
- **A cut's size was the cluster's limit after all.** It was 7 pages and a third of one for each stream, and a small node's page is 256 KiB. A backlog drained at 480,000 rows a second, and 3 x
  collapsed with the tiles 75 ms behind. With three pages for each stream, a backlog drained at 1.27 million, and 3 x was held.

On 25 machines of eight cores, that build's cold start into 1 x and 6,000 queries a second missed 81,000 of them. Then 1 x, 2 x and 3 x had a p99 of 101, 156, and 239 to 823.
With a machine destroyed at 3 x, the others missed none, at a p99 of 436. We blamed the dataset's one first tile, and a layer that stayed at 12 tiles where 30 were wanted. **Both guesses were wrong.**

### With both mended

564ed22e drew 12 first tiles from the first write, and gave a feed of new rows more tiles after 12 looks, not 120. It ran as 1,000 nodes on 50 machines of four cores, with a new dataset for each load.

| load | what happened | check |
| --- | --- | --- |
| a cold start into 1 x | 47 million of 64 million rows were stored after 160 s, and then 380,000 to 520,000 a second. Nearly all replicas lagged by under 0.5 s. Cuts came 8 to 13 times a second, and 30,000 retries a second were refused | stopped: `bench` begins its queries once its first requests are acknowledged, and they never all were |
| then straight into 3 x | about 1.1 million rows a second, and the same | stopped after 47 s |
| then 6,000 queries a second and a feed that rose in steps of 16 s: 1 x | about 60,000 queries missed while 36 cold holders compiled; level after 50 s | 213 exact, 95 within bounds, none wrong, for this row and those below |
| 2 x; 3 x, on 12 tiles | **p99 101; 79, none missed.** Acknowledgements' p99 was 639 and 397. The history was a minute | |
| 3 x, from 10 s after 30 tiles were planned | **nearly every query missed and writes all but stopped**, for the two minutes until the load ended. A search took 15 to 40 ms. Dials to nodes went unanswered about 16,000 times, and the ledger had new elections | |
| a machine paused, 14 s into that | no figure of its own | |

So 12 tiles were enough, and **cold holders are the cause**: a small node that has held no tile has compiled none of the store. Credit waits for most replicas of every tile, so one tile with two
cold replicas holds up all writes, and the retries then starve the compilers. Every full layer would have done the same.

| change | evidence |
| --- | --- |
| The earlier redraw is taken back | the run above |
| Two replicas of each new tile go to nodes of the last layer, where nodes are small. The balancer spreads them later, one replica at a time | only that the simulation places them so |
| Small nodes' streams are sized for 100,000 rows a second, not 200,000 | Only admitted rows count towards more streams, and three with slow cuts store about what they are sized for. With 60 ms on each message, the simulation stored 384,000 of an offered 800,000, as the machines did. It now stores 912,000, and gains on its backlog |
| The 12 first tiles stay | They spare a hand-over from a swamped tile. No run has shown a gain |

84 nodes on six machines then started cold into 0.3 x with these changes, and did not catch up in 160 s. With `--warm-up 30s` they were behind as well when stopped after 47 s. Neither run came to its queries.
All 36 holders lay on three of the machines, because a first tile weighed an eighth of any other new one against a voter. That is mended, but was not run again.

## The simulation with measured costs

`sim --drill cost` prices what each node does. For 30 nodes at 10 x it gave 60% busy, with queries sent in turn; the machines were at 50% with queries sent to the holders.
At 50 x on 1,000 nodes the shuffle sends about 300,000 messages a second, where direct pushes would be over 2 million by arithmetic.

The busiest node was at first 95 to 144% busy, and the map never settled. We blamed pulls. **It was the checker.** Each request carries a marker, and new markers lie side by side. In requests of ten rows that
each stand for a hundred, they were 2 million rows a second in one tile, which the leader kept trying to divide. They now lie among the cars.

| 50 x on 1,000 nodes, 500 tiles | busy: median node, leader, busiest | pulls |
| --- | --- | --- |
| a settled map | 14%, 38%, 54% | 0 |
| the second after a new layer is planned | 17%, 38%, 56% | 11,000 |
| the next, when queries meet both layers | 21%, 40%, 59% | 1 |

No query was refused, and 107 answers equalled a scan. The busiest node relays both the ledger and slices: 18 points of its 54 are fresh-cut rounds, and 16 are entries and slices.

A new layer had cost 146,000 to 149,000 pulls. A chunk that was routed before the plan counts as touching every new tile, but brings it no slice, so each replica pulled from every stream.
On a large cluster the hand-over now begins 200 ms later, after those chunks' cuts. The drill's layers also take over further ahead than they did, so on 16 nodes that change was timed alone: 118 pulls became 9.
Keeping the slices that are pushed during a hand-over would probably remove the rest, and was not built.

## What is left

- A cold start of many small nodes, and their change of layer, on the present build. Each holder compiles for about 30 s of a core. A planned replica could warm up on a stand-in first.
- 3 x on 1,000 nodes within 200 ms while a machine dies.
- The most load on 50 machines has never run. By the roofline, 30 x needs 185 of their 200 cores, so about 20 x may hold. 45 machines held 15 x, and a feed of 8 million rows a second for 20 s at a p99 of 64.
- A new dataset that started straight into 7.5 x on 15 machines refused queries for 40 s. Into 15 x on 45, it did for a minute, after two of catching up. Neither was repeated with 12 first tiles.
- The crowd needs fewer messages or cheaper searches, and 10 x on 15 machines a cheaper row.
