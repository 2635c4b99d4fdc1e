# Sensors, percentiles and folds

## The problem

One parked car turned a street's 46.3 km/h into 9.8, and nothing said how many cars stood behind a figure. A prototype on one slab had used histograms and a HyperLogLog across tiles, but every answer must equal a scan.

## The design

Tiles send exact tallies, with the sensors' ids as text. A long hash would be as large, and the id must be read either way. A first question for totals gives the quick 413. Without it, a search of a month would meet its deadline before its limit.
Averages are ordered by their whole part and then by their fraction as a double, which is exact for counts below 2^26. A fold is worked out by each tile, since 400 days have 115,200 spans for each region.

## What each step gave

The node and the boxes are those of [tags](tags.md#what-it-costs). Figures are CPU ms of single runs with `with=sensors`, on a busy machine. A district's come from only 5 to 27 boxes.

| | street | district | 11,500 segments over five minutes |
| --- | --- | --- | --- |
| `SlabScan` gives the rows, and each id is read when it is first met | 92 to 136 | 265 to 778 | refused after 3.5 s |
| tally by code, and read the ids once, in order | 120 | 218 | refused |
| sort a cell's codes by leaf, keep the last few cells, and use the ordinary walk | 32 to 42 | 171 to 182 | 1.6 to 1.9 s, with 3.9 to 5.3 s of CPU |

- Reading ids was 46% of the profile and fell to 8%, but the street gained nothing that could be measured. Sensors are stored by cell and time, so a small box unpacks whole cells, and each group of 64 roads did so again.
- Percentiles cost 3 ms for a street, 20 for a district and 370 for a city. A sparser table, against mispredicted probes, took the district from 22 to about 21, which is within the noise.
- A fold of ten minutes of rows cost what a plain box does. No long history was timed.

**The aim of a district at 200 a second with a p99 of 50 ms is missed.** Asked alone, its p99 was 64 ms for percentiles and 550 ms for sensors. The prototype reached 3 ms for a city with counts for each cell and minute, and each cell's sorted sensors. Neither is built.
50,000 segments on three nodes were not run.

## Checks

557 windows of the public bus file equalled DuckDB's counts, sums, `quantile_disc` and sensors: with random arcs, a week's slots, and series that overlap or have gaps.
Prometheus scraped two districts. `promtool` parses the gauges, but remarks that their names should not end in `_count` and `_sum`.

A node of 512m held 3 million distinct sensors and values. It answered for 100,000 sensors or 300,000 values, and refused larger questions within 0.3 s. Of 400 such requests, 48 at a time, 130 were answered, 254 got 429 and 16 got 413.
Plain queries beside them took up to 0.4 s. After the last two steps above, DuckDB agreed again, and the same burst gave 135, 246 and 19.
