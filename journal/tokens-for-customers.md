# Tokens for customers

In 0.3.1 a token had only rights. One city's token read every other city, a flood had no name, and a deleted dataset left no line in
any log. A token now has a name, datasets, an area and a rate; [the manual](../docs/security.md#customers) has the rules.

## Where the check stands

| option | verdict |
| --- | --- |
| wrap `Service` for each token, so that no endpoint can reach data unchecked | not built. An answer from a cache, or from a watch that streams share, need not call the service. And when tokens change, an open stream must be judged again by what it once asked |
| a check in each endpoint | not built: a forgotten one leaks |
| **a `Permit` for each request, closed by default** | a route refuses narrowed tokens until it says which dataset it is about, and then cannot send a 2xx without having claimed a place |

The second guard throws with or without tokens, so any test of a careless endpoint fails. `ScopeTest` reads the table of routes, and fails
until each that takes a narrowed token is tried inside the area, one unit outside it, and on another dataset. The permit keeps
its claim, so a change of tokens checks every open request again.

A region's cached bounds settle most cases, but they have all longitudes once it crosses the antimeridian. Then each ring or line is
checked by its own unwrapped reach.

## Lines that could widen a token

An unknown word was easy to refuse. These were not, since each is valid by the older rules:

| slip | would have given |
| --- | --- |
| `read TOKENdatasets=speed` | an unlimited token that the customer can guess, since `=` may be part of a token |
| `read datasets=speed.of.cars` | the same, for anybody |
| a second line, `write TOKEN`, with no options | an unlimited writer |
| `area=40,35,-10,70` | the other 310 degrees. A query's box refuses swapped corners only up to 30 |
| `area=13.08,52.33,1377,52.68` | a band around the world |

## The rate

A token's debt is one `AtomicLong`: the time at which it will be paid. A request's size is known only after its body, so the rest of its cost is
taken then, and refused if a large request that was admitted beside it has run up a debt meanwhile.

- **A watch's events count as requests.** Otherwise a hundred watches with a step of 10 ms are 10,000 free queries a second. So equal
  watches share their query only within a token.
- **Pieces do not count by their cells.** A frame of twelve would cost 492 every 2 s, more than a rate of 200 gives, for cells that are mostly
  shared. One request for each piece would be a loophole, since an odd window shares nothing. So a piece counts once, and its search
  counts afterwards, up to the price of a grid.

## A flood beside the main job

Three nodes of four cores and 8g on one AMD EPYC machine, with TLS and 208 tokens. Kestrel ran at 400,000 readings and 2,000
queries a second, after two minutes of history, so its windows were not yet full. Both customers had one dataset, a city, and `rate=200/s`,
which is 600 on three nodes. The first asked 200 boxes a second, open loop. The second kept 255 connections busy and ignored `Retry-After`.
Each row is 15 s of one run. All 146 checked answers were exact.

| the second customer asks for | its 200s and 429s a second | first's p99, ms | main job's p99, ms | cores |
| --- | --- | --- | --- | --- |
| *with the 429 sent at once* | | | | |
| nothing, before and after | | 10.5, 10.3 | 10.5, 8.6 | 5.3, 4.9 |
| boxes | 602; 57,200 | 14.0 | 14.9 | 7.1 |
| grids of 64 by 64 | 14.6; 52,900 | 25.7 | 21.6 | 7.7 |
| 600 windows over its city | 101; 55,800 | 31.4 | 34.6 | 9.8 |
| the same, with no rate | 144; 19,500 for overload | 56.3 | 57.9, and 15 refused | 11.9 |
| *with the 429 held for 100 ms* | | | | |
| nothing, before and after | | 14.8, 8.2 | 13.2, 7.9 | 5.0, 4.5 |
| boxes | 598; 2,480 | 12.1 | 11.8 | 5.3 |
| grids of 64 by 64 | 14.6; 2,520 | 11.4 | 13.8 | 5.4 |
| 600 windows over its city | 100; 2,490 | 15.9 | 13.6 | 7.2 |

The first run held the rate exactly and still tripled the neighbour's p99: we had taken a 429 for free, and 55,000 a second over TLS are
two cores. Holding each back, as a refused write already was, slows a client that waits for its replies. Other changes to folding and sealing
lie between the two runs. None of the first customer's boxes was refused in either.

In the second run its page was open in Chromium, on the same token, until the middle of the flood of grids. It stayed live on pieces and four edge
grids, a frame every 2 s, with no 403 or 429. A circle over its edge, a box in the other city and another dataset each got 403, and the page said why.

The metrics named the flooder: `second` had all 107,304 `rate_limited` refusals, and 82 s of search against the main job's 31. Each node logged
twelve lines about it, with its address and its costliest queries.

## What it costs

async-profiler, on one node each for CPU and allocation, under the main job and the first customer: everything under `Permit`, the
token's look-up and the metrics included, is **0.44% of the CPU and 0.3% of the allocation**. No lock is taken unless a query is slow or refused.
It was 0.67% while each request made its own `MessageDigest`. A token is found by its SHA-256, where 0.3.1 compared it with every line.
A share's result carries 8 more bytes, for its search time.

## Left open

- A rate counts requests, not work. 600 windows count 6 and search for 25 ms, so the flooder above still had over two cores. Only the weights
  of large queries protect the neighbours then, and acknowledgements went from a median of 8 ms to 26. Charging every query for its search would refuse
  requests that the rate promises, whenever a node is cold or slow.
- A node's limits on connections, watches and memory are shared by all tokens.
- How long an answer takes depends a little on rows just outside the area.
