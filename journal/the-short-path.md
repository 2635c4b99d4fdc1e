# The short path, and one way for queries to be busy

## The problem

In 0.3.1 a local query made four hand-offs and three tasks on the main loop. Four mechanisms divided the cores, three
chose a replica, and each layer started its own deadline. The aim was three times its queries a second at p99 50 ms.

A prototype with a stand-in search of 90 µs held 54,000 to 66,000 a second on three nodes of four cores, where 0.3.1's
path held 24,000 to 32,000. Most of its gain came from running builds in slices at a low weight: p99 at 60,000 fell from
144-252 ms to 32-43. Searching on the loops held 84,000 to 88,000 without a store, and two loops with a pool 72,000 to 76,000.

**All figures below are single runs on one machine of 32 cores, at a load average of 20 to 80 from other work.** Shares of
CPU can be trusted, and latencies hardly at all.

## The roofline

One node of four cores, under the full feed and 8,200 queries a second of its own, with a minute stored:

| threads | cores | of which |
| --- | --- | --- |
| client loops | 1.93 | searching 67%; system calls 13%; reading and writing HTTP 7%; printing 3%; parsing queries 3%; parsing writes 2%; planning under 1% |
| main | 0.33 | ending rounds and pinning 5%; nothing for each query |
| background; applying; large queries | 0.24; 0.17; 0.08 | |
| the log; Raft; bulk messages; the collector | 0.15; 0.13; 0.07; 0.12 | |

So the feed takes 1.2 cores, and a query costs about half as much again as its search. With a search of 80 µs that is
120 µs, and nine tenths of the other 2.8 cores give 21,000 a second for a node. The largest item outside the search is
the kernel's write of the reply, so no parser or printer of our own was built. By the same arithmetic eight cores hold
2.4 times what four do. That is not measured.

## Giving way

| option | verdict |
| --- | --- |
| resumable searches and builds, as in the prototype | every loop in `cell`, `hot` and `store` would have to keep its state |
| a call that runs waiting work on the same thread | searches keep their scratch by thread, builds sync files, and a build would hold one loop's sockets behind each sync |
| **long work keeps its threads, and a call pauses it** | chosen: it needs one line in each loop, and blocking is harmless |
| `Thread.yield` in that call as well | no gain that the noise showed: p99 12 ms at 2,000 a second, against 8 |

A small search that turns out long is broken off after 5 ms, and starts again as a large one. That also takes reads of
a cold disk off the loops.

The kernel's priorities turned out to be needed after all, at one level. Weights order one process's work, and where
nodes share their cores, nothing else puts one node's feed before another's queries. This is argued: runs without the
priority, and without the pauses, were both far worse, but the machine's other load rose meanwhile.

## Not starting again

Until 0.5.0, a query that was broken off dropped the shares that it had searched, and the gateway planned it anew. Now
the gateway gets the cut, the shares that are left and the totals so far. Only the share that was broken off is searched
twice, for 5 ms at most.

The shorter design was to move those shares straight to this node's threads for large queries. It was dropped on paper:
nothing would then ask another replica, so a stalled disk or a cold node would hold queries that its peers could answer.
Neither was timed.

## Fresh cuts without the main loop

All queries that arrive before a round begins share one future, which the main loop withdraws before the round asks
anyone. So a query's cut still comes from a round that began after it. The main loop pins the live replicas once for
that cut. Letting the loops read each replica's versions was rejected, since the applying of cuts would then have to be
safe for other threads. Anything unusual falls back to the gateway, so retries and refusals are written once.

## Shedding

The prototype shed after 100 ms of a wait over 10 ms. That would refuse the [bursts](bursts-of-queries.md) of a cold
node again, so the clock counts arrivals: 12,000 are under a second of a flood, and many seconds of a light load. A
limit on length alone never fires when clients have few connections.

A full node first passes queries to its peers. Our first rule stopped that whenever any replica was full, and the
node's own refusal of a hedge then turned 156 of 9,600 queries away beside two idle peers. Only a query that is refused
in the end counts now, and a node that sheds does not choose itself.

A 429 spent a seventh of its time on a stack trace, which `CompletableFuture.whenComplete` makes for every failure.

## Retries

`Slowness` and its lottery became one number for each peer, its smoothed reply time, plus the wait that it last
reported. The fixed 700 ms and 2.1 s are gone. A replica that may still be working is asked again, which it ignores if
it is, so no time-out has to guess whether its answer was lost.

## What each change gains

| change | gain |
| --- | --- |
| loops, short path and weights together, with 0.3.1's search at 142 µs | held 30,000 a second at p99 25 ms, on 9.5 cores. They were not timed apart |
| the same with the hot index at 67 µs, a minute stored and asked for | held 45,000 at p99 21 ms and p99.9 47, for 14 s at a load average of 25. The step before it, at that rate under a profiler, had 4% refused. A run on a busier machine refused none, at p99 533 ms |
| the same, on nodes of two cores and a quarter of the feed | 35,900 a second answered, none refused, at p99 143 ms |
| fixed layouts | decoding fell from 9% of the main loop to about 2% |
| large queries on all cores, and shed apart | 200 clients with series of 600 windows got 517 answers a second and no refusal, which was the best rate |
| 45,000 a second offered to nodes of one core, whose best step answered 21,400 | 21,800 answered and the rest 429, no 503 and no write refused. But p99 was 840 ms, and that of acknowledgements 401, so the aims of 200 and 100 are not shown |
| 3,000 dashboards at once, beside 8,000 queries a second | none refused; the last after 194 ms, where the aim is 100 |
| one node stopped for 100 ms of every 125 | its peers' p99 was 9 and 10 ms, with none refused |

## The old failures, as scenarios

| failure | scenario |
| --- | --- |
| a retry kills a long search | `LongSearchTest` |
| a cold node refuses beside two with room | `SlowNodeTest`, `BusyQueriesTest` |
| a stall or a burst of seconds is refused | `LoadShedderTest` |
| retries double the work when all replicas are behind | the `slow_network` drill |
| three times capacity, dashboards, long series, a slow machine | `BusyQueriesTest` |
