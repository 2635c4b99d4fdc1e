# Feeds as they are sent

A GTFS feed, a file of GeoJSON points and anything from Telegraf each needed a script in front of Gridfold. The aim was to
read them with no silent misread, near the cost of CSV, and without slowing CSV.

## One meaning for a key

Nested JSON, GeoJSON and line protocol differ in syntax, but ask one thing: which of a row's keys holds each field? An
`InputKey` answers that for one place, and `KeyChoice` ranks the candidates. GeoJSON is then only a fixed tree of keys, in which
`geometry.coordinates.0` is the longitude. No geometry but a `Point` has a number there, so its type needs no check.

Each syntax has a reader for [plain rows](the-cost-of-a-row.md) and a general one. The plain reader of JSON used to stop for good at
the first other row, and could not start inside an outer object. Now Jackson is fed only up to each closing brace. When it has
used all that it was given, the plain reader takes the following elements, and Jackson never sees them.

## Cost

CPU time of `InputBenchmark`, best of nine passes, on a shared machine with a load average near 70, where the same case varies by a
third between runs.

| ns a row, in a request of | 1,000 | 16 | 1 |
| --- | --- | --- | --- |
| CSV | 149 | 122 | 475 |
| CSV with `position=` | 111 | 168 | 1,195 |
| CSV with a time in two columns, through FastCSV | 386 | 413 | 2,489 |
| line protocol | 264 | 316 | 1,211 |
| the same with an escape in each sensor, first version | 3,505 | 2,921 | 4,293 |
| the same now | 303 | 364 | 834 |
| nested NDJSON | 217 | 493 | 2,030 |
| nested, with `rows=` | 228 | 582 | 2,175 |
| GeoJSON | 323 | 562 | 1,753 |
| GeoJSON with an escape in each feature, through Jackson | 1,017 | 988 | 1,669 |

The worst gap was a sensor such as `Bus 12`, whose space is escaped. The plain reader now takes escapes and UTF-8 in tags. The
gap that is left is JSON with escapes or text beyond ASCII, which Jackson reads.

Against the reader before it, alternately in one JVM and three times over, CSV took 0.97 to 1.03 times as long for 1,000 rows, 1.02
to 1.06 for 16, and 1.00 to 1.16 for one. Flat JSON and NDJSON pay for the ranks and the nesting: 1.06 to 1.17, and up to 1.43 for one
line of NDJSON.

For 50,000 corridors on one node, the best of four requests, over loopback:

| reply | plain | gzipped |
| --- | --- | --- |
| JSON | 370 ms, 6.5 MB | 259 ms, 1.1 MB |
| CSV | 296 ms, 3.0 MB | 242 ms, 0.8 MB |
| GeoJSON | 388 ms, 12.7 MB | 440 ms, 2.1 MB |

Fourteen writers sent 9.6 million readings in seven forms to three nodes for 40 s, with retries, while one node was killed and started
again. The count and sum were exact, and each of 747 answers in CSV or GeoJSON held whole requests and all that had been acknowledged.

## What failed

- **A constant was overwritten.** With `constant=`, a plain row that had a value was given up, but left its value behind. That had
  been harmless while plain rows never resumed. The test that compares the two readers found it at once.
- **A CRLF across two reads** moved the cursor by a whole buffer, since `at += hasMore() ...` reads `at` before the refill changes
  it. The 5,000 trials of `FeedFuzzTest` missed it, and a longer run found it. CSV's header was passed by the same code.
- **Paths were joined for each key.** A path of 7 KB over an array of 16 million numbers took 184 s. `KeyPath` steps through the
  given path instead, at the cost of the key alone: 1.2 s.
- A field named `time` in line protocol was read as the time, and refused the line.

## Choices where input could mean two things

- **Backslashes.** A tag's backslash escapes only a space, a comma or `=`. Both Java clients send other backslashes as they are,
  so reading two as one would change their sensors.
- **A feature's `id`** does not stand in when `sensor=` names a property that is absent, or a misspelling would go unseen. An outer
  object without the `rows=` array is refused for the same reason.
- **`position=`** has decimal points by force, so it says nothing of what `1.234` means in a file with semicolons. That value is refused.
- **`now-1d` with `tz`** is a local day. As 24 hours, `now-1d/d` would be today during the last hour of a day of 25.
- **`/w`** is refused, since countries start the week on different days.

302 variants of seven samples gave no silent misread: each gave the clean rows or a refusal. Neither Debian nor conda-forge packages
Telegraf, so it was not tried.
