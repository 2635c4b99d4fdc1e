# The heap at three million rows a second

## The problem

The target is 3 million readings a second beside 2,000 queries. Three nodes took about 2.8 million in a bulk
load on only 7 to 8 of their 12 cores, and a live feed of 3 million held for eight seconds, then fell below one.
Each node allocated 2 GB a second, kept 2.0-2.4 GB of its 3.1 GB heap live, and had a full collection every few
seconds. Two thirds of the heap was humongous objects: runs of 1.4 to 2.1 MB that each fill whole 2 MB regions,
and a merge's arrays of up to 134 MB, which need room in one piece.

Once writes are late they are also out of order, and each row was then looked for in every one of some 50 runs
in memory. So a short stall made rows dearer, which made the stall longer.

## What was tried

Unless a row says otherwise it is one run, on a host whose speed moved by a factor of 1.6 meanwhile. So the
counts of full collections, for each of three nodes, mean more than the rates.

| option | result | verdict |
| --- | --- | --- |
| regions of 16 MiB | 21-30 full collections and 13-15 s of pauses in about 110 s | lost |
| regions of 4 MiB, tenuring after 2 | 31-55 while loading 309 million rows | lost |
| regions of 1 MiB | 19-51 while loading 312 million | no better |
| unpack one slab at a time (07c25bb), and give the heap 270 MiB of unused direct memory | 12-16 in a run of 110 s, with 2.1 GB live | kept, for the smaller arrays |
| one filter over all rows in memory (6a89b3f) | the feed still fell after 8 s. Probing segments for rows that really were sent twice became the largest cost | kept; not measured alone |
| use a merge's arrays again (32bfa9f) | 11-18 | |
| and seal at a ninth of the heap, not a fifth (f313d23) | 2-8 | both kept |
| `SCHED_IDLE` for the background threads, at 20,000 queries a second on a slow host | query p99 352, 676, 967 against 498, 1,190, 1,930, but merge lag 1-1.5 s against 0.25 | lost |

The last two changes were then run against their parent on an idle machine, alternately, offered 2.5 million a second:

| | before, runs 1, 2, 3 | after |
| --- | --- | --- |
| million readings a second | 1.67, 2.03, 1.99 | 1.94, 1.87, 2.17 |
| full collections, all nodes | 52, 74, 74 | 20, 22, 34 |
| queries missed, of 50,000 | 2,654, 336, 207 | 244, 3, 0 |

So they steady the queries, and the rate did not provably move.

## Where it stands

The target is missed, and CPU is now the limit: about 3.2 cores of a node's four at 2.6 million a second. A
quarter goes on adding rows and on the queries, a quarter on folding and sealing, 14% on HTTP and parsing, and 9%
on the collector. No one method has 5%. In a seal the largest part is looking up sensors, because a feed of this
size has 15 million of them. [Timelines](timelines.md) added 7% to the background work for a row.

A bulk load has become slower, not faster: 2.8 million a second before these changes and the new
[limits on writes](writes-past-the-limit.md), and 2.2-2.7 after, on the same noisy machine.

Not built: copying leaves when compacting, which would keep more and thinner slabs and so cost queries about
a fifth; and runs outside the heap, whose room would come back only after a collection.

## Wrong guesses

An earlier run had loaded 4.2 million a second with 16 MiB regions, so they looked like the cure. They turn the
runs into young objects, which every pause then copies.

The first filter over rows in memory took its list of filters a moment after the version. A seal in between
would have hidden rows from both, and let a repeat count twice. That was seen before it was committed, and both
are now taken under one lock.
