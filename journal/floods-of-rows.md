# Floods of rows

## The problem

A feed that is offered twice its limit, or resumes after ten minutes, made queries take seconds or fail. 0.3.1 did not.
[The feed at its limit](the-feed-at-its-limit.md) blamed the end of the hot index. That was one of three causes, and not the first.

All runs are single, on three separate machines of four cores and a fourth for the load. Their tunnelled network took about a core of each, their
speed moved by a third, and in the later runs one was so slow that its p99 was 180 to 520 ms under the usual load. Early on they held 1.3 million
readings a second in order, at query p99 142, so that is the limit that the drills were given. The load generator was late in every flood.

    bin/gridfold bench --url $URLS --seed 7 --preload 2m --warm-up 30s --duration 0 --check 5 --feed-limit 1.3e6 --drill feed-flood

## Causes

| cause | how it showed | what was done |
| --- | --- | --- |
| Credit followed only the adding of rows, which comes before all other work and is about a fifth of their cost | query p99 was 2 to 4 s while the index was still whole. The client loops got 0.4 cores, and the slowest replica filled its memory and stopped applying | the pace |
| A backlog at the clients comes in no order | acknowledgements took up to a minute, heads filled their share, and the index ended. Refusals are not the only cause: the load generator also retries what has waited 10 s for a connection | lanes |
| Late rows looked for repeats in segments whose filters were dropped | adding took 850 ns a row in place of 150, most of it in locators | a filter is made again once, a locator waits three times as long, and filters get 18 parts of the heap for 8 |

## Lanes

A row goes to the first lane whose bins are still open for its time, as in a patience sort. When the heads pass half of their share, the largest closes a bin early,
and that bin's later rows go to the next lane. Heads of h rows in all hold a disorder of d rows in about d / 2h lanes, and each lane's slabs are as full as an orderly feed's.

Freezing the index, and leaving later rows to the segments, was not built: those are what was slow. Nor were slabs of whatever a head holds, of which there would be one a second for each tile.

One tile ran on one thread with a twelfth of the heap's share. It was offered 2.7 times what it took for 50 s, and half of the requests were sent again:

| 90 s after the flood began | slabs | search, µs | |
| --- | --- | --- | --- |
| ending the idlest lane when no head has a full bin | 128, the most | 2,214 | the newest lane always seemed the idlest. Bins were being dropped |
| the same, with bins a quarter as large and 32 lanes | 128 | 1,236 | |
| closing the largest head instead | | | the index ended, as emptied heads kept their room |
| **and shrinking that head** | 38 | 652 | nothing was dropped |

## The pace

Rows also pass through a phantom queue at each replica (`FeedPace`), and their credit is held for as long as they would wait there. So the writers' loop
works as before, and no query waits for that lag. The queue's rate falls while queries wait over 30 ms on average, for a loop and for their tiles, or while unsealed rows pile up.
It stays above 1.5 times the feed's usual rate, so a flood of queries costs the feed nothing. `FeedPaceTest` has both cases.

| option, each with lanes | stored, million a second | query p99, ms | |
| --- | --- | --- | --- |
| none, offered 3.6 million | 1.5 | 1,190 to 6,000 | queries were refused after 30 s |
| a hold that grows with the time that searches wait | 0.7 to 1.0 | 580 to 900 | credit doubles in a tenth of a second, so it swung between all and nothing |
| folding and sealing at a lower priority, and a gateway queue of 1.5 s | 1.3 | 570 to 1,710 | |
| the phantom queue, heeded for a majority of replicas | 1.0 | 2,050 | the slowest replica got no relief |
| heeded for every replica, with those priorities and that queue | 0.8 to 1.2 | 270 to 390 | the priorities were not kept, since a late fold makes searches dearer and so starves itself |
| with a usual rate that never fades | 1.3 to 1.5 | 230 to 2,050 | an earlier step had taught it 1.3 million. It now fades while credit is held |

Ranges are those of the run's ten-second stretches.

## Where it stands

| `feed-flood` | stored | query p99; on each node | queries missed |
| --- | --- | --- | --- |
| before, offered 3.6 million on quicker machines | 1.86 million | 6,060 | 24,330 |
| 0.3.1 | 1.04 million, 80% | 326; 192, 222, 545 | none |
| this, just before it | 0.96 million, 74% | 553; 436, 447, 848 | none |
| this, just after it | 0.85 million, 65% | 680; 74, 207, 840 | none |

**The target of 90% at p99 200 is missed, and 0.3.1 is still better.** No checked answer was wrong.

| `outage`, after ten minutes of history | stored a second | queries |
| --- | --- | --- |
| lanes and the pace | 0.5 to 0.77 million | p99 96 to 390, none missed |
| and filters that are made again | 0.96 million, and 179 s behind after 300 | p99 510, none missed |
| straight after a flood, before the last change to lanes | 0.69 million | 34,835 missed, as the index had lost its range |

Being level in five minutes takes 1.2 million a second, about all that these machines held in order. **It is missed.** In the second run the p99 was about 200 until the
pool was full, when a quarter of the index was lost at once. Probably a lane that ended had no room for its last rows, which ended its index. Lanes now wait for room, but the drill was not run alone again.

## The backlog, and forty workers

At the end of the `backlog` drill its borrowed memory was taken back at once, so writes stalled for 4.3 s and 4,897 were refused. It is now kept until the rows are
folded and sealed: the stall was 63 ms, and none was refused. The first of those runs also had the lower priorities. Queries were under 200 ms after 4.2 s before that and 4.9 after, **for a target of 3**. A search of a million
unfolded rows takes up to 10 ms, so the nodes are saturated before the release, and 271 queries were refused. Those that wait keep their versions, which folding does not help.

`crashing-workers` puts all cars in one district and kills every node in turn. Forty nodes on one machine of eight cores took only 14,000 readings a second
and never reached the drill, so **it has not run at full size**. Ten nodes at 20,000 a second had ten crashes: no query was missed, and 392 checked answers were exact.

## What is left

- The writers' least credit still carries about 0.85 million readings a second at the longest hold, so a very slow replica cannot be spared more.
- The pace answers only once queries have waited, so a flood's first seconds are slow.
- After a minute of growing disorder, lanes and their slabs fill the index's share of the heap, and its oldest bins are dropped while most of the pool is free. Most of that is saved boxes, which now take a quarter as much in a slab of up to 16 bins. The drill was not run again.
- 5 to 10% of a flood's rows are stored twice and found to be repeats.
- A feed that stays wholly before the index's range still ends it, even while queries use it.
