# One controller for writes

## The problem

A write passed five throttles in a row: the memory for bodies, the buffer's pressure, the gateway's credit, the writer's credit, and the writer's pace. [The lane and the gate](the-lane-and-the-gate.md) left four faults:

- In a flood of rows, queries took seconds or were refused. The pace had only "slower" or "faster" to go by, and swung. One refused query switched it off.
- A write could wait 2 s at one writer and then again at the next. Its client gave up after 2 s, it was stored all the same, and it came again. On 30 machines that kept a collapse going: stores took 100,000 repeats a second while their gateways acknowledged 15,000 rows.
- What was sent again ranked with fresh rows for five minutes, though it costs about three times as much. Three machines that stored 1.9 million rows a second in order stayed at 1.0 once they were 10 s behind.
- Credit came back only when every tile had applied a batch, so the slowest tile paced the whole feed.

## The design

Memory and the buffer stay as bounds. The gateway only keeps its line short enough to be answered in time. **The rate is set in one place,** a flow's `Throttle` at its writer, from one number that each node reports. [Under load](../docs/contributing/load.md#one-controller-for-writes) has the rules.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who sets the rate | the writers, by a factor | One rate for the cluster, as FoundationDB's Ratekeeper has, goes by heartbeats, which take 100 to 500 ms. A rate for each node must be divided among writers that come and go. Reasoned |
| the signal | how busy the search threads are, plus their line | Their wait is 0 until it is too late, and then keeps growing whatever the rate. `WriteBudgetTest` needs the rate within 5% |
| the law | divide by the load, and again each second | A credit alone cannot slow a flood: three writers' least credits carry 3.5 million rows a second. A rate alone would let a client's whole backlog in before the first report. Reasoned |
| what is fresh | rows near the latest that their dataset has had | An age of 15 s would call a whole feed stale that is behind, or that waits in its client's queue |
| what a live feed keeps | its usual rate and a quarter | A fixed share of the cores: see the wrong guesses |
| a slow tile's bound | bytes of backlog | A lag of 10 s would act on the feed 10 s late, and swing. Reasoned |

## What each change gains

`WriteBudgetTest` offers twice the limit of 80,000 rows in 8 s. Each line adds to the one above, and the figures are of seeds 1 to 3.

| | thousand rows stored | queries' p99, ms | the slowest acknowledgement, s |
| --- | --- | --- | --- |
| before, on ten seeds | 73 to 78 | 233 or more; some refused on three | |
| the graded load, with the old floors of a third and then a quarter | 76; 82; 86 | 449; refused; refused | 2.1; 2.9; 1.9 |
| a quarter as soon as the flow is slowed | 76; 79; 76 | 59; 325; 379 | 2.9; 1.6; 1.9 |
| the shorter of two streams | 75; 75; 75 | 181; 233; 247 | 1.4; 1.5; 1.5 |
| a fifth for the quarter | 76; 76; 73 | 24; 20; 20 | 1.7; 1.6; 1.6 |
| **as kept,** on twelve seeds | 73 to 76 | 17 to 28, and once 103 | 1.5 to 1.6 |

With random streams, one writer's queue was empty while another's was 1.5 s long. The empty one then said that the flow was not overloaded, and the gateways let a lump in.

The scenario `floods-slow-queries` has three nodes of two cores, and offers 3.2 million rows a second. These are of seed 1, and a p99 moves by a third with any change of timing.

| | million rows a second | queries' p99, ms |
| --- | --- | --- |
| before | 1.92 | 325 |
| the last line but one above | 2.05 | 738 |
| delayed rows apart, and a floor that follows the usual share | 1.99 | 1,200 |
| **unfolded rows multiply the load** | 2.01 | 184 |
| a least share of 0.15 for 0.2 | 2.11 | 87 |

So the quick controller alone made that case worse. It let the feed run until the search threads were full, and by then folding was far behind, which makes every search dearer. A node just short of that point stores as much.

| other tests | before | after |
| --- | --- | --- |
| `SlowTileTest`: one tile of six applies nothing for 6 s | the feed stops | none refused, and p99 under 100 ms |
| a live feed at 70% of the limit, beside twice the limit that is 30 s old: its p99 | one flow, so it is refused alike | 596 ms if delayed rows yield only while live batches wait; under 200 with the tiles' lag as their load |
| 16 small nodes with slow links keep up from the eighth second | failed on most seeds | holds on ten. Probably by the shorter of two streams |

## On real processes

Three nodes of four cores and 13g ran on a quiet EPYC, alternately, under one generator. The limit of 2.4 million rows a second is an older figure, and was not searched for again. The later build had `--warm-up off`, and **differs by many other commits too.**

    bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-31 --memory 13g --seed 31 --preload 2m --warm-up 20s --feed-limit 2.4e6 --phases 20s:2000:250%,20s,25s --timeline 5s

Every run was ended after 140 s, so **no answer was checked.** The generator was late in some phases. Shares are worked out from the timeline.

| | 08a80a8b | 6efaa433 | target |
| --- | --- | --- | --- |
| stored in the flood, of the limit | 60%; 77%; 77% | 86%; 81%; 77% | 90% |
| good queries in it | 86%; 89%; 94% | 96%; 93%; 94% | 95% |
| million rows a second in the next 45 s | 1.15; 1.37; 1.43 | 1.03; 1.28; 1.29 | |
| good queries then | 94%; 93%; 93% | 97%; 98%; 97% | |
| the backlog was gone by then | in none | in none | level 10 s after it |
| million rows a second in the preload's first 10 s | 0.55; 1.26; 1.37 | 2.95; 3.08; 3.24 | no slower |

**The targets are missed, and the gain is far smaller than in the simulation.** The backlog drains a tenth more slowly, since it gives way. The preload's gain is probably that of the first tiles and of less inlining.

- The first 5 s store 2.8 to 2.9 million a second, and seconds 10 to 15 only 1.4 to 1.5, while the rows are still in order. The cause was not traced. So 2.4 million may be more than these nodes hold for 20 s.
- Acknowledgements stop for 250 to 590 ms at a time, and the queries' p99 is about as long, with a median of 10 to 35 ms. On a single node the load was low during such stalls, so no pacing would end them. The collector is the first suspect; its log was not read.
- A flood of 20 s leaves 80 million rows at the client, which gives up its place in the queue for a connection after 10 s. From then on the rows come in no order, whatever a node admits, and cost about twice as much. Fresh writes wait those 10 s too.
- From 30 to 35 s only 0.4 to 0.5 million are stored. Probably the delayed flow begins at its least rate, and needs seconds to rise.

A preload at four times the load had begun at 0.45 million a second with 429s. On one node the first 8 s had a lone tile on cold code, and its 480,000 open rows were then more than the gateways' second of queue. Late writes now have two seconds. That preload was not timed again.

## Slow disks

With syncs of 150 ms, the credit grew until a commit took 1.3 s, and a write that is in a chunk cannot be withdrawn. So a checkpoint left writes in doubt. These have disks that take turns, on 16 seeds:

| a commit earns credit for | a write is withdrawn with this left | seeds with a 503 | thousand rows in 10 s |
| --- | --- | --- | --- |
| 1 s | 8 gaps between cuts | 11; 8 before the throttle | 86 to 103 |
| 1 s | 10 gaps | 2 | 82 to 99 |
| 800 ms | 8 gaps | 2 | 81 to 97 |
| 650 ms | 8 gaps | none; 1 of 100 | 77 to 92 |
| **650 ms** | **10 gaps** | none of 100 | 75 to 95 |
| 550 ms | 8 gaps | none | 40 to 85 |

The last row shows the price: once even a prompt commit takes longer than the credit's span, the credit falls to its least. That now happens at about 0.9 s, and did at 1.3. The slowest acknowledgements come near the deadline, so about one seed in some hundreds will still fail.
A checkpoint that keeps every disk for 3 s still leaves writes in doubt on two seeds of five. No admission can mend that.

## Refusals cost the network

On 30 machines past their limit, the clients sent each refused write again at once. Refusals grew to 90,000 a second, or 6 GB of bodies, and the stored rows fell from 9.4 million to 3. So past 250 a second a node holds each 429 for longer, up to 1.5 s (`RefusalHold`).
By arithmetic that cuts them to a third. **It has not run on those machines.** In `two-floods` the retries took 71 s with it and 75 without.
A held refusal keeps a connection, so a client that shares its connections has its fresh writes wait up to three times as long for one.

## Wrong guesses

- **The feed's share of the cores is a sound floor.** On a real node at its limit, applying and folding took 0.15 to 0.35 of the cores, and least when folding was starved. So the old floor of a third hardly ever let a flood be slowed. Cold code, on the other hand, makes a usual feed seem several times its share. The floor is now a rate, and the share only bounds it.
- **The usual rate may be learnt whenever queries have room.** A flood has such moments too, and raised its own floor from a fifth to a third within 10 s. Learning now waits for 10 s of room.
- **A long line, or any refusal, shows that queries are beyond help.** A flood of rows causes both in its first second, and was then free for good on three seeds of six. It now takes more refusals than searches, which a flood of twice the limit does not cause.
- **Folding's backlog can count in proportion.** Its usual level then cost 4% of the rows. It counts by its square.
- **A low load means room.** After a stall of 600 ms it was low because nothing had come, and the rate shot up. A gap now counts as two spans at most.
- **Delayed rows can always have their own credit.** While the ledger stood still they were sent to writers that were full of live ones, which `fullWritersAreAskedForRoomAndSentNoRows` showed.
- **Every tile that a batch touches counts towards the quarter.** Planned ones did too, so a bulk load passed over its only serving tile, and left it 4 s behind as queries began.
- **Delayed rows should go by the busiest node.** One node often has most of the searches. They were then held to their floor with 1.3 of 6 cores idle, and `two-floods` took 71 s over its retries. Going by most replicas made that 60, and limits of 70% and 0.85 for 60% and 0.75 made it 56. The old rules took 32 s, and refused 1,423 queries.
- **Tighter limits on memory or on the searches would mend `outage-after-a-flood`.** Six sets failed alike on two seeds, with a p99 of about a second in the second half minute. Going by most replicas, and tiles that are divided singly, came in between those runs and the passing ones, so its cause is not known. Seed 1 now has 130 and 89 ms, from 485 and 209.

## Out of reach

**`theLoadIsHeldTenSecondsAfterTwoFloods`** stays an expected failure. When its flood stops, the clients hold about 38 million rows in 9,500 writes, and share 384 connections with the live feed. Either the backlog is stored in 10 s, which takes twice the limit,
or it is refused so quickly that a connection is always free. With a retry every 250 ms, that is 38,000 refusals a second of four requests each, or 6.7 of the 6 cores for HTTP alone. Both designs that ran miss it: one flow for all recent rows, and delayed rows apart.
Fresh rows can go first only if their sender has connections of its own, or heeds `Retry-After`.

## Not built

| what | gain |
| --- | --- |
| telling a delayed write from its first lines | It is parsed whole before it is refused: about 200 µs for a thousand rows |
| counting seals in the feed's share | Rows out of order cost three times as much there as in applying and folding, so the floor lets in too many |
| a node's limit for one write in the map | A write of over 4 MiB still asks every node, once in 5 s for each gateway |
