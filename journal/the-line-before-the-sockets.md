# The line before the sockets

## The problem

At three times its capacity a cluster gave [no good answer at all](bounds-on-floods.md#against-051) in two runs of three. A **good** answer comes within 200 ms of when its query was due, and the client queues for one of its 3,000 connections to a node.
One node of three cores on a busy machine showed the same. It had 400,000 rows a second, could answer 13,000 to 22,000 queries as the host allowed, and was offered 36,000.

| suspect | evidence | verdict |
| --- | --- | --- |
| opening thousands of connections | All 3,000 had a query at the gate 100 ms after the flood began | nothing |
| search threads starve the sockets' threads | Those had 54% of the cores and the searches 21%, as their priorities say | nothing, but see the last row |
| the gate's line | Once sent, 10,100 answers a second were good | it works |
| the allowance for a burst | Overload is known after about a second, so the client then holds a second of its queries | the trigger |
| **the node clears fewer than come** | It gave 11,000 answers and 23,000 refusals a second. The client's queue grew by 0.25 s in each second | the cause |

The gate sees only its own line. When the sockets' threads are full, the rest waits in the kernel and in the client. The kernel still gives the searches a quarter of the time, so the gate goes on letting that many in, and each of those answers is late.

## The roofline

| µs, by a profile on that machine | |
| --- | --- |
| the kernel's `recv`, `send` and `epoll`, over loopback | 13 to 18 |
| a refusal at the gate, with its parse, a future and printing its JSON | 39 |
| a refusal before the parse, whose body is printed once | 28 |
| an answer, with its search of under a minute of rows | about 110 |

With 2.15 cores for queries, a node that only refuses clears 77,000 a second, and one with no code at all about 130,000. A queue drains by the difference between that and what is offered.
So the share of its capacity that a node can answer at *k* times is still (1 − *k r/a*) / (1 − *r/a*), for a refusal *r* and an answer *a*. With these costs that is 66% at twice and 32% at three times. An answer of 400 µs, as with ten minutes stored, makes it 92 and 85%.

## The design

A loop reads all its ready sockets in a round. One that keeps up soon has a short round, however busy it is. So a loop whose rounds have all had over 64 queries for 40 ms is behind, and it refuses 15 in 16 of a flood's queries unread until it has a short one (`LoopBacklog`).
The gate's line of 40 ms keeps the search threads busy through a short spell of that. Only a token and dataset that the gate has found in overload are refused, so bursts and other customers are not.

These are single runs of 6 s by `wrk`, whose 3,000 connections each send again at once. That is a queue that never ends. The host's speed varied twofold, and the first two lines were run one after the other.

| while behind, it lets in | replies a second | answers among them |
| --- | --- | --- |
| all, as before | 41,700 | 18,600 |
| **one in 16** | **69,700** | **6,100** |

| `bench`, on that node | good a second, from the third; a 429's p99, ms |
| --- | --- |
| before, at 36,000 | 0; 1,000 rising to 5,000, and 0 good for 3 s after it |
| the first 32 of a round and one in 8, at 36,000 | 6,600 to 22,300; 64 to 295 |
| the same at 54,000; at 45,000 | 0, with a queue that took over 8 s to drain; over 4 s |
| **one in 16, at 45,000** | **14,100 to 21,700; 74 to 118** |

## Against 0.5.1

Three nodes of four cores ran alternately on a quiet EPYC, by [the same command as before](bounds-on-floods.md#against-051), with the feed of 4 x and **under a minute stored.** The later build differs by many other commits too.

| | 9f9458ca | 09d80e98 |
| --- | --- | --- |
| a ramp to 30,000: good, as a mean of 16,000 | collapsed at 10,000; 3,850; collapsed at 12,000 | 16,000; 15,700; 15,900 |
| 48,000: good in the first 2 s | 6,500; 3,000; 3,390 | 42,800; 48,000; 48,000 |
| from the third second | 250; 14,700; 10,900 | 25,100; 28,100; 33,400 |
| a 429's p99 then, ms; and once it had a connection | not kept, 438, 1,070; 181, 222 | 1,200, 991, 528; 189, 183, 277 |
| 72,000: good in the first 2 s | 0; 2,830; 3,330 | 16,300; 18,700; 26,300 |
| from the third second | 0; 17,300; 14,100 | **28,400; 33,700; 39,800** |
| a 429's p99 then, ms | not kept; 619; 709 | 120; 119; 791 |
| million rows a second then, of 1.6 | 0.8 to 1.3; 1.62; 1.61 | 1.62; 1.61; 1.62 |
| level after that flood | never; 1 s; 1 s | within 1 s |
| checked answers | none; 112; 101 | 320, all exact |

0.5.1's first run was ended after 122 s, and its figures are read from the timeline. In the later build's third run, 283 attempts to write were refused as the first flood ended, after a stall that was not traced.

**No flood collapses, but the targets are missed.** This build answers 44,000 to 50,000 in its best seconds, so 72,000 is only one and a half times its capacity, and 57 to 80% of that is good. Three times was run only on the one node above.
At 48,000 it just keeps up, until its searches turn dearer some seconds in. The line then grows for about a second before it counts as overload, so one or two seconds are lost, and their 429s are the late ones.
That allowance for a burst is now the largest loss. A check of whether the line has shrunk adds to it: it errs by chance while part of the line is in the sockets, and cost 0.3 of 1.06 s in one trace.

## What it costs

A node cannot tell a client's queue from a client that retries each 429 at once on hundreds of connections. Such a client keeps the loops behind for good, and gets a third of the answers that it had. That is why one in 16 is let in, and not none.

| not built | why |
| --- | --- |
| refusing hard for some seconds only, and then giving up | Any short round restarts the time. And a queue that outlasts it, after a pause of the collector, would never drain |
| holding a refusal when its connection repeats the same query | It would slow just those clients, but is one more special case |
| search threads at a lower priority | It does the same with no rule, but at all times, so usual queries would wait longer behind the feed |
| refusing before Netty's decoder | Decoding is 1.6 µs, and the token must be known |
| refusing unread at the gate's usual limit too | It saves 6 µs of 39, but the box says whether a query is large, or better asked elsewhere |
| cheaper answers | Outside the kernel and the search they take about 20 µs, in a dozen pieces of 1 µs or less. At four times the load, saving a quarter of that is 0.01 cores |

## Wrong guesses

- **Cheaper refusals alone would do.** Half of one is the kernel's.
- **A round's first queries can always be let in.** They made one in 8 into one in 6, which is about what the kernel's quarter allowed anyway.

## A pool that is too small

A pool that is full of unsaved bins needs a checkpoint, but busy searches held that to a sixteenth of the cores. It now gets half. One node of four cores on a busy machine had 400,000 rows a second and a pool of 50 MB, and was offered 14,000 queries for 35 s. The pairs ran one after the other, and no checked answer was wrong.

| | a sixteenth | a half |
| --- | --- | --- |
| good a second, in the flood's last 15 s | 3,700; 660; 0 | 12,500; 8,400; 8,000 |
| a search in the flood, µs | 485; 929; 1,350 | 224; 258; 681 |
| a checkpoint, as a mean in s | 1.0; 1.1; 1.2 | 0.21; 0.22; 0.36 |
| the worst p99 of the time until rows are in cells, s | 10; 10; 30 | 0.5; 0.75; 1.5 |

So it was a slow collapse. The machine's speed varied too much to say what share of a gentle ramp is good now, so **the target of 90% is not shown.**
The simulation does not show the collapse. With a pool so small that it always needs a checkpoint, the change cost it up to a quarter of its answers, since checkpoints then follow each other without a pause.
