# A feed that sank

## The problem

Past its limit, a large cluster [stored a tenth to a half](thirty-machines-at-24-times.md#what-failed) of what it could take, and stayed there with cores idle.

| suspect | evidence | verdict |
| --- | --- | --- |
| resent rows count as late | That takes five minutes. They are **delayed** after 5 s, and so is all that a client sends while it is 5 s behind the quickest one | it puts nearly the whole feed in that flow |
| the throttle yields to searches | Its floor is an eighth of the cores for applying and folding, which is about the whole feed of 24 x | not a tenth, but see [the floor](#the-floor) |
| **the delayed flow's measure of lag** | In the simulation that flow was held to its least rate, with two fifths of the cores idle and the nodes' own load under 1 | the cause |
| credit that is split over many writers | The least credit is a page for each round trip, which is several times that rate | a lesser limit, which a longer span lifts |
| parsing what is then refused | A fifth of the nodes' time on 30 machines | a cost, which leaves no core idle |

A delayed flow took the time from a batch's cut until its writer *heard* that every tile had it, over 90 ms, as a load. That time includes two messages, a wait at a relay, and in an overload the slowest replica of all.
On machines that are short of cores it is over 90 ms whatever the rate. So the throttle divided the rate in every second, down to a page a second for each writer. Those are 48 times 30,000 rows at 24 x, or 15% of the feed.

**A controller must not steer by a figure that its own output cannot bring under the mark.**

## The options

`DelayedRowsTest` has tiles that take 10,000 rows a second, a live feed of 1,000, and progress messages that take 60 ms. A case of `WriteCreditTest` has prompt messages and a live feed of 7,000. These ran with the longer span of credit, on seed 1 or on seeds 1 to 3.

| the delayed flow's load | slow messages: stored, of what is left | a heavy live feed: its p99, ms |
| --- | --- | --- |
| the time until the writer hears, as before | **11%** | 31 |
| none | 99% | 1,273, and 405 writes refused |
| how much of its credit the live flow has spent, over three quarters | 99% | 605 |
| the same, over a half | | 85 to 113 |
| the time until it hears, less two round trips and a gap | 99% | 31 to 33 |
| the lesser of the last two | | 96 to 106 |
| **the lag that the replicas themselves report,** without the longer span | 72 to 99% | 31 to 43 |

Going by the live flow's credit can never starve the delayed one, which was my first choice. But **the lag also protects queries,** which wait for the tiles. One real node on a busy machine was paused for 20 s under a million rows a second.
From 20 to 50 s after that, the old rule stored 830,000 rows a second and missed 17% of the queries. With the live flow's credit it stored 920,000 and missed 65%. These are single runs with no check.

So the lag stays, but each node now reports its own, for its middle tile, in its `WriteBudget`. It then counts like any other load, by most replicas and with a quarter of the tiles passed over. The writer's special case is gone.

## The floor

A flow is never slowed for queries below a quarter over its usual rate. That rate was learnt while queries had room, and they have most room [when the feed has stopped](a-stall-at-four-times.md). After a stall of 25 s it was a tenth of the true one, just as the backlog came.
No writer asks in such a gap, so it is one long sample. A sample now counts for a second at most.

## On 30 machines again

With this change, 18 x ran for eight minutes. Then three machines fell to a third of their speed, a backlog formed, and **the feed sank again:** to two fifths after 100 s, and later to between 15 and 30%. That is one run, and nothing recorded which load held the delayed flow.

| a node's mean | before | 100 s later |
| --- | --- | --- |
| thousand rows acknowledged a second; thousand side rows stored | 240; 7 | 100; 55 |
| search threads that are busy, of four | 0.6 | 1.3 to 1.5 |
| idle cores | 1.3 | 0.7 |

The mean misleads. A third of the nodes had 2 to 3 search threads busy and 0.3 to 0.7 cores idle, and a tenth of all queries were refused. Every batch touches their tiles, so they pace the whole feed, and the idle cores are elsewhere.
By the profile, applying, folding, building and collecting took 0.6 cores for those 100,000 rows, and I guess twice that on the busy nodes. The whole feed would then need 1.7 cores more there. So what is left is probably the price of disorder, and no longer the controller.

## What is left

- **Rows that come in no order cost about three times as much.** A cluster with less room than that does not work off a backlog which its client has scrambled, whatever it admits.
- **Small nodes on shared cores sink with their cores full.** In the simulation, 60 of them on 16 cores stored 1.16 million rows a second as a flood began, and 0.38 to 0.77 million ten seconds later. Searches had grown from 1.4 to 3 cores.
  Half of all messages were then probes and their answers, mostly from batches that waited at a writer and from slow rounds. On 36 nodes, not probing a writer that is known to be full stored 3 to 11% more. That was not kept, since it is a special case and slows a failover.
- **`aLateFeedAfterAFloodCostsNoQuery` is near its limit,** with a p99 of 120 to 197 ms on three seeds, for 200. Its slow queries come in single moments of lag, while resent rows that still count as live keep the search threads nine tenths full. A limit of 55 ms for the delayed flow's lag changed nothing on one seed, helped on one and harmed on one.

[The designs that lost](../experiments/sinking-feed/README.md) are kept.
