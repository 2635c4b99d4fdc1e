# The cost of a row

## The problem

In a bulk load a row cost three nodes of 0.3.1 about 4,000 ns together, without the compiler: 1,630 in
builds, 900 in adding it to tails, 320 in parsing, and the rest in copies, files and the collector. The aim
is half of that. With 128-bit vectors a build was several times slower still, and a load in random time
order grew dearer with every row stored.

## Each change by itself

These are a thread's CPU in ns a row, from throwaway loops around the production classes, on a busy
machine. Where three figures stand, 0.3.1 and e9d0205 were run alternately.

| change | case | 0.3.1 | after |
| --- | --- | --- | --- |
| plain rows are read from their bytes, 1a08b7d | CSV, 1,000 rows | 318, 247, 327 | 127, 169, 172 |
| | CSV, 8 rows | 451, 312, 470 | 194, 271, 266 |
| | NDJSON, 1,000 rows | 1,061, 687, 1,047 | 231, 287, 284 |
| | NDJSON, 8 rows | 1,159, 794, 1,117 | 401, 416, 428 |
| | a JSON array, 1,000 rows | 620, 515, 615 | 296, 329, 283 |
| | a JSON array, 8 rows | 729, 746, 744 | 494, 567, 525 |
| rows that are certainly new skip the search, 67d4502 | adding to a tail, one run | 160 | 50 |
| no `compress` on 128-bit vectors, 67d4502 | a build | did not end in 40 s, so over 2,000 | 245, 266, 183 |
| a leaf's planes are sliced with vectors, 8b31fca | a build, with the widest vectors | 217, 261, 201 | 222, 216, 198 |
| rows are encoded once for all peers, 1d0fd95 | | not timed by itself | |

- **The parser gains less than its commit says.** That claims three times for CSV and five for NDJSON.
  Alternate runs show about two, and three to four.
- **Slicing with vectors shows no gain beyond the noise.** One earlier pair gave 234 and 188, which the
  three here did not repeat. Its segments have the same checksum as 0.3.1's.

Gzip was not timed.

## Together

0.3.1 and e9d0205 ran alternately under one `bench`, on a machine that ran `chaos` on other cores:

    bin/gridfold bench --seed 270106 --launcher CHECKOUT/bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-19 \
      --preload 2m --warm-up 15s --duration 8s --check 5 --queries 2000,10000,15000

| | 0.3.1 | e9d0205 |
| --- | --- | --- |
| the preload, in million readings a second | 2.21, 2.04, 1.98 | 2.87, 2.57, 2.13 |
| p99 in ms at 15,000 queries a second | 34, 25, 34 | 31, 28, 32 |
| a search in µs, at that rate | 147, 189, 220 | 173, 181, 217 |

Loading is about a quarter faster by the medians, but the ranges overlap, and half a minute from a cold start is no
sustained rate. Queries are unchanged. All 294 checked answers were exact. Both builds gave some 503s in the preload.

## Random time order: tried, and not finished

A late row is looked for in every run that covers its time. In random order that is every run.

The trial kept a *locator*: two mapped files of sorted hashes, each with its run's number, at under five
bytes a row. A lookup is two cache misses, however many runs there are. This is one node's CPU in seconds
for each 5 million rows, up to 50 million, in 1 GiB, from one run each:

| build | order | CPU |
| --- | --- | --- |
| 0.3.1 | random | 19.9, 10.7, 10.0, 13.0, 25.1, 30.6, 36.3, 47.3, 55.1, 60.8 |
| locators | random | 21.2, 10.2, 9.7, 10.6, 12.8, 13.7, 14.3, 12.4, 10.5, 10.8 |
| locators | by time | 15.2, 9.1, 7.0, 8.1, 7.0, 7.5, 7.5, 7.0, 7.4, 6.5 |

So the design is linear. It is not in the product, since it decides what is a repeat and has had only unit
tests. Nothing else addresses that growth.
