# A stall of the feed at four times the load

## The problem

A run at 4 x was level on 7.6 of 12 cores when the load machine's host took its cores for about 25 s. The cluster never recovered. The stored rows sank from 1.6 million a second to 1.3 after a minute, 0.6 after two and 0.3 after three, while the nodes used 7 to 10 cores.
These are three virtual EPYCs of family 26, each with a node on four cores and 16 GiB. The build is e818a358. **Every figure is from a single run, and no answer was checked.**

## Why

`bench` has 512 connections to a node for writes, and one queue for them. A write that has waited 10 s goes to the back. So once the backlog is over 10 s of what the nodes take or refuse, a fresh write no longer gets through at its first try, and the nodes see a random sample of the whole backlog.
Rows in that order are side rows, and each is sought among those stored. A few in a hundred are true repeats, since an attempt that gets its connection late times out after it was stored.

| share of a node's CPU | a minute after the stall | after five, with every limit on writes switched off |
| --- | --- | --- |
| seeking repeats in slabs and runs | 17% | 17% |
| clients' sockets, with parsing what is then refused | 16% | 20% |
| the collector | 16% | 13% |
| building and merging runs | 8% | 13% |

The applying threads also met 400 to 500 page faults a second that went to the disk.

## Knock-outs

Switches were swapped into the running nodes. The later runs began empty, and stopped the generator with SIGSTOP.

| stall | stored | switched off | million rows a second | result |
| --- | --- | --- | --- | --- |
| 25 s, by the host | 19 minutes | nothing | 0.3 | after three minutes |
| | | the floor | 0.4 | searches were at 0.3 of their threads, so it was not what held |
| | | and the tiles' lag as the delayed flow's load, and a refusal's hold | 0.7 to 0.8 | cores full, and nearly no query good |
| 12 s | half a minute | nothing | 2.2 to 2.4 | **level after 40 s.** The queue never passed 10 s for long |
| 25 s | two minutes | the hold, down to 50 ms | 0.9 to 1.5 | 6,000 bodies a second filled the load machine's network, and queries suffered |
| | | the floor and the lag, with the usual hold | about 1.6 at the nodes | cores full, and a quarter of the queries refused. The backlog stayed |

## The roofline

Such a client recovers only if the nodes store rows **in no order** faster than the feed comes. Here that is about 1.5 million a second with minutes stored, and 0.7 with 19, against 3.5 in order. So no admission can bring 4 x back from a long stall.
A client that keeps its order, as the Kafka ingest and `import` do, is limited by the 3.5.

**A wrong guess:** that quick refusals would let fresh writes through the client's queue. They would need 3,000 to 10,000 bodies a second, and the network gave out first.

Two faults of the controller did show. The floor's usual rate learnt the stall itself, and fell from 54 MB a second to 5, just before the backlog came. And the delayed flow was held to a page a second whenever tiles lagged, even if the live flow had no use for the room. [Both are mended](a-feed-that-sank.md), and a later run [came back from a shorter stall](holding-four-times-the-load.md#the-release-on-busy-hosts) with 19 minutes stored.
