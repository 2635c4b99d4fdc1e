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
