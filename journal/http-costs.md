# What a request costs in the HTTP layer

**Problem.** 20,000 queries and 50,000 small writes a second must leave most of twelve cores to the
store, so the aim was 10 to 20 µs a request.

All figures are from one shared 32-core VM at a load average of 40 to 140, so wall times are rough
and each is one short run. CPU is user plus system time of the node's `http*` threads, from
`/proc`, divided by the requests that `wrk` completed.

## Netty's codec, Jackson's generator, one request at a time

Against a service that answers at once, with two event loops and 128 connections:

| request | CPU, user + system | a second |
| --- | --- | --- |
| aggregate | 8 + 10 µs | 69,000 |
| series of ten windows | 15 + 11 µs | 58,000 |
| CSV, 1 row | 7 + 9 µs | 76,000 |
| CSV, 16 rows | 13 + 11 µs | 60,000 |
| JSON, 16 rows | 19 + 11 µs | 47,000 |
| CSV, 1,000 rows | 285 + 40 µs | 10,800 |

Half of a small request is the kernel's, so a parser or printer of our own could save a few
microseconds at best, and none was built. Pipelined requests are served one after another: that keeps
a write ahead of the query behind it, and holds one reply for each connection.

A series asks the store once, for the spans between its windows' bounds. Adding up each window's
spans would be quadratic (25 million steps for 10,000 half-overlapping windows), and a running total
cannot give back a minimum, so windows are made from suffix and prefix totals.

## The other interfaces

On three real nodes of four cores and 2 GiB, holding 4.7 million readings:

| interface | small | large |
| --- | --- | --- |
| `grid` | 16 x 16: 3 ms | 256 x 256: 90 ms, 23 ms of it CPU here |
| `grid` as GeoJSON | | 176 ms, 89 ms CPU |
| `readings` | a 100 m box: 1.1 ms | everything: 1.2 to 1.4 million rows/s |
| `backup` | | 3.5 million rows/s |
| `watch`, every second | 3,000 streams of 30 boxes on one node: events 9 ms old at p99 | 3,000 distinct boxes on three nodes: 21 ms, none dropped |
| CSV write, CPU | 16 rows: 55 µs | 250,000 rows: 79 ms |
| JSON | 50 µs | 166 ms |
| NDJSON | 48 µs | 290 ms |
| gzipped CSV | 94 µs | 137 ms |

Small writes cost more here than in the first table. The code was barely warm, and at 3,000 a second
there is less to batch in each turn of the event loop; the two were not told apart.

The worst gaps in this layer, mended in a138b17:

| gap | change | after |
| --- | --- | --- |
| an export fetched, printed and sent in turn | fetch the next page meanwhile | 1.5 to 2.0 million rows/s |
| GeoJSON formatted ten numbers for a cell | format its four edges once | 60 to 80 ms CPU; no change in wall time that the noise shows |
| small gzip went through the streaming parser and its buffers | inflate, then parse in one piece | 54 µs, against 39 µs for plain CSV in the same run |

## Watches

Equal watches share a query, for each event loop and not for each node: that needs no locks and
repeats a query at most once for each loop. A new stream asks its first question alone and skips a
tick that began before it joined. Either shortcut could hand it a cut older than one that its client
had already seen.
