# The truth about overload

## The problem

A study of 0.5.1's collapses could not use `bench`, and built a rig on its classes. `bench` had only steps, and each settled for 2 s, and drained before the next. So it could show no sudden start, and not the end of a flood.
It counted answers, late ones too, so a cluster that answered everything after 5 s had its full rate. And its queue for connections made much of what it showed:

| case, on 0.5.1 | queries wait for a connection | they are dropped |
| --- | --- | --- |
| a sudden 7,000 queries on three-core nodes: good a second, in seconds 10 to 35 | 0; 1 | 3,393 |
| the feed's acknowledgements then, p99 in ms | 14,221; 13,697 | 256 |
| a sudden 16,000 on four-core nodes, in the first 10 s | 438; 517 | 5,826 |

A queue in order of arrival makes every query as late as the backlog is long. Both clients exist, so both figures are true.

## Showing both clients

| option | result |
| --- | --- |
| no queue any more | Hides the collapse that a real pool of connections would see |
| half of the queries through each kind of client | Not built. The nodes would see the load of neither |
| time each query from when it had its connection | Free, and it says whether the node or the queue made an answer late. But it omits the wait, so it flatters. Shown beside the open-loop figures, and judges nothing |
| a client that sheds, in a run of its own | The only true figure for such a client, at twice the time. `--clients queuing,shedding` makes both runs |

The last two are built. A shed query is a miss, and counts as 6 s like any other.

## Phases beside drills

Phases follow the clock, so two builds get the same load however they fare. Drills that wait for a node to be ready cannot: a rolling restart has no fixed times. Those stay steps, and both strike nodes through the same code.
The two floods and the burst became names for phases, and their own code went. Queries are now drawn from the seed; before, only the saved boxes were.

A node's `/metrics` may take seconds in a flood. The timeline used to wait for it, so its intervals stretched just when they mattered. The figures now come from a thread of their own.

## What the first run found

**The generator sent all its load to one node.** It passes over a node for a second after a time-out. In a flood all three are soon passed over, and the last resort was then always the same one, since each pick moved the turn on by three.
In a flood of 0.5.1 that node got 19,024 of 30,102 queries, and the others 6,864 and 4,214. They now take turns. Earlier figures of floods with time-outs have this flaw, the study's too.

**`power-loss` kept the page cache,** so a cold one had been measured only on separate machines. `dd oflag=nocache` on each of the nodes' files takes it out without root, and leaves other programs' pages alone: `fincore` showed 20 MB before and none after.

## Another order each time

The cars always reported in one order, so a node found each sensor in its table next to the last. A study of a row's cost measured 28 ns a row there, and 136 with the cars shuffled: 497 and 659 ns in all, for one replica.
So figures from before this change flatter the feed by about a quarter.

The generator needs the car at a place, and the oracle the place of a car, for any tick.

| option | result |
| --- | --- |
| a shuffled array for each tick | 32 MB a tick at 4 x, and the oracle needs 230 ticks at once |
| `a * place + b`, modulo the cars | Neighbours keep one stride, which a prefetcher may learn, and each tick needs an inverse |
| three rounds of add, multiply and fold on the next power of two, repeated until the result is a car | Chosen. It has no state, and runs backwards as cheaply |

| on a busy machine, three runs | fixed | shuffled |
| --- | --- | --- |
| making a reading of 8 million cars, ns | 140; 137; 136 | 149; 137; 162 |
| of 5 million, where a step is repeated most often | 134; 116; 133 | 170; 157; 177 |
| the oracle's reading and slot, 8 million cars | 71; 69; 70 | 99; 92; 99 |
| cores of the whole generator at 4 x against the sink, two runs; the new counts are included | 1.56; 1.24 | 1.74; 1.41 |

One trap: a late reading lay at a distance from the car's own report that no other used. With moving reports it would have met one once in 5,000 times, the node would rightly have dropped it as a repeat, and the oracle would have called
that wrong. The distance is now taken from the car's report in the tick in which the late one lands.

## The crowd

A third of the fleet is 8 million cars at 12 x, and that crowd had a third of all queries refused. The case to hold is 400,000 writes a second in one district, so the crowd ends at 2 million cars. Up to 3 x nothing changes.
