# Joining the parts of the new ledger

The voucher, growth from one node, the stamps, the closing of tiles and the rule on clocks were built side by side. Each passed its own tests. This is what the first runs of the whole suite showed.

| failure | cause |
| --- | --- |
| `SecurityIT`: a founding never ended, on a loaded machine | A real bug, which it would have been easy to blame on the load. With stamps a node counts as registered later, and `Addresses` had relied on the earlier moment |
| The idle leader of 100 nodes talked to all 99 | Every joiner asked its seeds for their names, for ever. Only a sole voter does now |
| `CutExportTest` and `RoundTripTest` | They run over every value of an enum, which had gained Parquet |
| Three cases of `SlowCopyTest`, and one of `WrongClockTest` | They passed again after the fix for the leader, which has nothing to do with them. So each was run on more seeds, as below |

## The drills on the joined code

| run | result |
| --- | --- |
| the steps drill on 097b1853, seed 7351, 12,387 trials | passed. The longest pause in writes was 895 ms |
| the consensus storms on 097b1853, 2,000 seeds from 9,100,000 | passed |
| all 277 planted bugs on 7e471b2e | 272 were caught. Four more are now, by stricter or other tests. `count-a-cut-of-another-fork` [still escapes](chained-cuts.md) |

## What it costs the main job

Nothing that three runs can show. 0.4.1 and 8b9b3871 ran alternately at 1 x on a quiet machine, with the newer `bench` driving both:
`--cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --preload 10m --warm-up 20s --duration 30s`, seeds 360201 to 360203, and 52 GiB in all. Every run held, with no wrong answer.

| | 0.4.1 | 8b9b3871 |
| --- | --- | --- |
| query p99, ms | 13.7, 8.9, 8.3 | 11.1, 8.1, 8.3 |
| acknowledgement p99, ms | 32.1, 20.9, 20.5 | 25.0, 19.8, 20.1 |
| the nodes' cores | 4.50, 3.77, 3.53 | 4.14, 3.48, 3.73 |
| preload, million readings a second | 2.96, 3.40, 3.71 | 3.24, 3.48, 3.72 |

## Two tests that rest on their seed

**The bound on copied bytes.** In 20 seeds, the tile had three copies after a single copy every time. That copy took 1.29 to 1.69 MB, and the test's bound of 1.6 MB failed in 4.
The bound was left as it is. A better one would follow from the size of the closed tile.

**Clocks that drift apart.** One member drifts to 5 s behind, and then another to 10 s. In 1 run of 80, all nodes went on to answer `now` as 5 s behind, where the test expects 503.
On its way the second clock passes the first, so for a while a majority agrees on that time, and the members keep it. That is the stated case of most clocks being wrong alike, and the nodes agreed with each other.
Whether the third member's kept time ends up within 2 s of it is chance. A stricter test would let the two drift in opposite directions.

## The server did not shrink

The plan was to end with less code: about 1,000 lines less for the ledger, 700 for input, and fewer for the one walk.

| part | lines, about | why |
| --- | --- | --- |
| the voucher, the roll call and passed-on starts | +780 | The estimate was 210, from a sketch with no real file and no handling of a log that is behind |
| chain and stamps, less the histories | +350 | Setting aside must never cost a last copy, at any crash |
| the rules for input | -50 | The guesses went, but eleven more kinds of input and five options came |
| closing tiles, `--may-stop` and the clocks | +240 | The pair stayed, and with it `ClockCorrection` |
| the one walk | +500 | Each of today's structures needed its own way to offer cells and chunks |

What is left to delete at once are the allowances for peers of older releases, now that those cannot connect.
