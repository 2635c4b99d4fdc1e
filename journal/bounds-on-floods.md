# Bounds on floods

[The lane and the gate](the-lane-and-the-gate.md) and [one controller for writes](one-controller-for-writes.md) had left slow refusals, stalls of half a second with no known cause, and gateways that collapsed.
This entry has two fixes, and the causes of what is still missed. Figures from a **busy** machine vary twofold, and are single runs.

## Slow refusals

One node of four cores on a busy machine had 800,000 rows a second, and 15,000 queries where it could answer 13,000 to 22,000. A 429's p99 was 293 ms. Its timeline showed two causes.

| cause | evidence | kept |
| --- | --- | --- |
| **Overload ended too soon.** Folding comes in waves, so half a second with no refusal is common. The next wave was then a new burst, which may wait for 8,192 arrivals and is refused late | good answers a second went 15,100, 9,370, 14,400, and that second's 429s had a median of 180 ms | It ends only once the token has also left the threads 250 ms to spare. At half of the capacity that changes nothing |
| **A query was refused after it had waited 80 ms,** plus up to 20 for the sweep | in a steady flood the p99 was 106 to 145 ms whenever searches turned dearer, and else 7 to 55 | The line is cut once, as overload begins. After that it is kept short only at its end, and whatever is let in gets its answer |

Afterwards a node of three cores, at twice its capacity, had a p99 of 47 to 112 ms in each second from the third. `QueryGateTest` has a case for each.

| not kept | why |
| --- | --- |
| a burst as a bucket of search time, which refills while the line is short | It would replace `Overload` whole. But a cold node that is a tenth too slow would refuse after 2 s, where it now bears 12. Reasoned |
| counting the time that the line is empty | The sweep that samples it runs in step with the arrivals, and never saw it empty at half of the capacity |
| newest first while the line is long | It would make a flood's first second good too, at the price of a second line. Not built |

### The roofline

A refusal is mostly the kernel's work. In a profile of the sockets' threads, `send` and `recv` were over two fifths of it, and parsing the query about a seventh. So refusing before the parse would gain little.
If an answer costs *a* and a refusal *r*, then at *k* times the capacity the share that can be answered is (1 − *k r/a*) / (1 − *r/a*).

| a refusal of about 30 µs, beside an answer of | at twice the capacity | at three times |
| --- | --- | --- |
| 250 µs, as with a minute stored | 86% | 73% |
| 650 µs | 95% | 90% |

**So 90% at three times the capacity is out of reach while answers are that cheap.** Only a client that backs off, or a proxy that refuses for the node, spares those calls. Holding a refusal would slow the client, but [that lost](the-lane-and-the-gate.md#the-prototype).

### Against 0.5.1

Three nodes of four cores and 13g ran alternately on one machine, with the feed of 4 x and **about a minute stored.** Its host was busy: the cores waited 111 to 196 s for it in 0.5.1's runs, and 39, 173 and 52 s in the others.

    bin/gridfold bench --launcher BUILD/bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-31 --memory 13g --seed 31 --check 1 --recovery-time 1s --warm-up 0 --sides 3 --preload 5s --scale 4 \
      --query-connections 3000 --timeline 1s --phases 22s:2000-30000,3s:10000,2s:48000,8s:48000,4s:10000,2s:72000,8s:72000,4s:10000

| | 9f9458ca | c030992b |
| --- | --- | --- |
| the most good answers in a second of the ramp | 1,000; 3,000; 2,000 | 29,000; 17,000; 29,000 |
| 48,000 offered: good a second, from the third | 0; up to 5,000; 1,000 | 25,100; 16,900; 23,800 |
| a 429's p99 then, in ms; and once it had a connection | | 330, 946, 713; 194, 270, 213 |
| 72,000 offered: good a second, from the third | none kept; up to 8,000; 4,000 | **14,700; 0; 0** |
| a 429's p99 then; and once it had a connection | | 455, 1,700, 3,130; 185, 243, 261 |
| million rows a second in both floods, of 1.6 | not kept | 1.56 to 1.65 |
| level after the first flood; after the second, in s | never | 1, 1, 1; 1, 2, over 4 |
| checked answers | none | 303, all exact |

0.5.1 collapsed in the ramp, on cold code. Its runs were ended after 112 s, so its figures are read from the timeline, to the nearest thousand.
**The targets are missed.** At 48,000, which is under twice the ramp's best, 82 and 87% of that were good in the two calmer runs. Nor do these runs show a gain over [the last ones](where-the-time-goes.md#all-changes-together-against-051).
At 72,000 the nodes still gave 13,000 to 21,000 answers a second, but too slowly to keep up with the client's 9,000 connections. Its queue then made them late. The generator was late too, on seven cores, so its part is not known.
In an earlier single run with 8,192 connections to a node, 18,500 and 2,330 were good. An overloaded node spends its first second or two opening thousands of connections, and the queue that forms then drains slowly. That is the next thing to shorten.

## Gateways

In the simulation, nine nodes took queries in turn, so most were for tiles elsewhere. At twice their capacity, writes failed.
My first guess was that the main loops queued. They did so for 280 ms at most. In fact the replicas' lines grew to 2 s, each at its own time. The first to cut its line then looked the quickest, drew every gateway's reads, and spent its main loop refusing them.
A replica's refusal costs both main loops nearly as much as an answer, so **only the gateway can refuse cheaply.**

| part | does |
| --- | --- |
| **windows** | From an asker's first refusal, each tile may have only so many queries open. That number follows the waits that its replicas report |
| **a second gate** | Queries for tiles elsewhere wait for the main loop in a `QueryGate`, which takes a millisecond of them at a time. It also saves a task for each |

These are the fifth second of a flood, on seed 1.

| | one core each, 28,000 offered: answers; their p50, ms | acknowledgements' p99, ms | four cores each, 120,000 offered: answers; their p50 | acknowledgements' p99 | at 60,000: acknowledgements' p99 |
| --- | --- | --- | --- | --- | --- |
| neither | 12,800; 2,119 | 5,067 | 32,300; 3,964 | 9,940 | |
| the second gate alone | 10,500; 1,370 | 6,826 | 82,300; 2,957 | 8,022 | |
| windows alone | 14,300; 40 | 43 | 52,300; 316 | 1,471 | 669 |
| **both** | **15,800; 41** | **36** | **74,400; 68** | **442** | **54** |

With one core the searches are the limit, and the windows do nearly all. With four the main loop is, and both are needed. The 442 ms are probably from replicas' own main loops, whose delay they do not report.
The simulation prices a message higher than a real node does, and **none of this has run on many real machines.**

| not built | why |
| --- | --- |
| a window that goes by the measured time of a reply | Peers that are 80 ms away would keep it at its least for good |
| one window for the whole gateway | One slow tile would fill it |
| windows that are always on | A burst, a pause or a cold node would then cost refusals, where it now costs time |

## A flood of rows

`bench` makes a flood of more cars, so 2.5 times the limit is 30 to 40 million sensors, and nearly every row names a new one. One node on a busy machine took 3.2 million rows a second in a ramp, and 1.95 in such a flood.
Its cores were 90 to 95% busy throughout, so no controller could have stored more. The rows were dearer:

| seconds of the flood | million rows a second | µs a row | why |
| --- | --- | --- | --- |
| 0 to 6 | 3.1 | 1.2 | |
| 6 to 14 | 2.1 | 1.8 | The tables of sensors fill the fronts' heap, and writing their ids takes 14% of the time |
| 14 to 20 | 0.6 | | Ended slabs keep their tables until a checkpoint, so the fronts ended too, and a third of the rows became side rows. Those filled their memory, and the feed waited for seals |
| the backlog | 1.3 | 2.9 | It comes in no order, so four fifths are side rows |

**The stalls are full collections.** G1 finds no run of free regions for a table's array of tens of megabytes, and compacts the heap for 400 ms. Three nodes on a quiet machine had 54 in 90 s. Neither the accept loop nor the throttle has a part in them.

| design | result |
| --- | --- |
| **fetching ids in batches** as a part is written, so that their misses overlap | Kept. Writing them fell from 11% of the node's time to 4.5% |
| counting ended tables apart, so that they hurry a checkpoint and slow the feed, and end no front | Side rows stayed at 1%. But the heap was fuller: 8 full collections for 1, and 1.7 million rows a second for 2.1. [The patch](../experiments/overload/README.md) |
| tables in pages of a megabyte, or outside the heap | Not built then. [Pages came later](sensors-that-pass.md), and were not enough by themselves |

At the limit the cores are full with rows of 1.2 µs, so a flood of rows of 1.8 µs can store two thirds of it, plus what it puts off. **90% is out of reach** until a new sensor costs about as little as a known one.

Three nodes on a quiet machine, in one run with no check, stored 2.1 million rows a second of a flood of 6.5, with a p99 of 66 to 800 ms for the usual queries. Their limit was taken as 2.6 million, and not searched for.
The backlog then came at 0.3 to 2.4 million on 5 to 11 of 12 cores, and was not gone after a minute. So there the throttle does leave cores idle, probably as it recovers from each stall.

## A pool that is too small

Three nodes of two cores on a busy machine had 300,000 rows a second, a pool of 50 MB, one to three minutes stored, and a free page cache. These are three runs of one design, with no check.

| a ramp was level at | then offered | good a second, after the first seconds | a 429's p99, ms | level after it |
| --- | --- | --- | --- | --- |
| 4,200 | 8,000 | 2,900, falling to 1,450 | 46 to 153 | not in 6 s |
| 4,170 | 10,000 | 3,290 | 240 | 2 s |
| none | 10,000 | 2,640 | 1,470 | 3 s |

**That is no collapse, but at best 79% for a target of 90,** though the ramp had less stored. In the worst runs the fronts had ended, and most rows were side rows, whose tails make searches dear.
A pool that is full of unsaved bins asks for a checkpoint, but does not raise the share of building, so busy searches can hold that checkpoint to a sixteenth of the cores. Raising it is one line in `Checkpointer`, and has not been timed.

## The storm

All are single runs, with one minute stored in place of 19.

| where | load | late rows stored | queries' p99, ms | a search, ms | cores |
| --- | --- | --- | --- | --- | --- |
| one node, busy | 1 x, and a third of its queries | 90.5 of 96 million in 150 s | 148 | 3.7 | 3.7 of 4 |
| the same | 2.5 x, likewise | 66 of 240 million in 330 s | 111 | 1.1 | 3.5 of 4 |
| three nodes, beside another cluster for the first half | 2.5 x | 74 of 240 million in 290 s | 34 to 97 in the second half. In the first, live requests were refused | 1.1 | 9.5 of 12 in the second half |

The one node refused nothing live. The two runs at 2.5 x were checked, and had no wrong answer. **The target of 300 s at 2.5 x is missed threefold.**
The queries turn to the very cities whose rows lie in side runs, which then take three quarters of the search time. So searches alone nearly fill the 60% that late rows may leave them, and the late rows get what a few idle cores give.
The target needs 800,000 late rows a second, or about 3.5 cores for three copies, beside the 9.5. So it needs cheaper searches of side runs, and not only another limit. A limit of 85% changed nothing in the simulation's outage, and its real trial was spoilt by other programs.

## Refused bodies

Not reading a body that will be refused saves nothing. 70 KB fit in the sockets' buffers, so they have crossed the network by then, and they must be drained before the connection can be used again. Closing it would leave the write in doubt.
`Expect: 100-continue` does spare the body, and the node honours it, but only the client can ask for it. The Java client and the commands wait for `Retry-After`; `bench` does not, on purpose.
On 1,000 nodes each gateway refused only 20 writes a second, so the longer hold never began, and the load machines filled their own network. A hold that went by the overload's age would cut that by half at most. It was not built.

## The failures that remain in the simulation

| test | cause |
| --- | --- |
| `aFeedIsHeldOnceItOutgrowsTheMemory` | A repeated row waits for pages of files in the thread that applies. With that wait set to nothing, three seeds of three hold, and the queries' p99 falls from 2,700 ms to 17 |
| `fourTimesTheLoadIsHeldSoonAfterItsQueriesBegin` | The same. Without it the feed is whole, at 800,000 rows a second for 200,000, and a tenth to a fifth of the queries are still refused |
| `theLoadIsHeldTenSecondsAfterTwoFloods` | [Out of reach](one-controller-for-writes.md#out-of-reach), as before |
| `moreThanSlowDisksTakeGets429` | A trace of real syncs of 150 ms showed three checkpoints at once, so each sync of a log waited 750 ms. Four of a checkpoint's ten or so syncs are of parent folders that have not changed. The script left 529 writes in doubt in one run, and none in the next. One checkpoint at a time on such a disk was not tried |
