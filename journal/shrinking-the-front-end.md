# Shrinking `input` and `http`

**Problem.** The two packages had 22,500 lines, and 800 were to go with no change of behaviour. **116 went.**

| where I looked | found |
| --- | --- |
| Methods that no class file of the product calls | None but a few that only tests use |
| Runs of four or more lines that stand twice | 24 pairs, nearly all alike only in shape |
| A reading of both packages | Small helpers with two to seven copies: whole-number parameters, names, a body's collector, the cut's header, the count before a tally, blanks, either decimal mark, the ranking of columns, a range of rows, a stream's single byte. Each now stands once |

Messages about a parameter that is no whole number now share one wording.

## What stands in the way

- **Each special case is a rule of the [manual](../docs/contributing/input.md)** with a test, and most have a bug behind them. Fewer lines need fewer rules.
- **The quick readers repeat the general ones,** in about 1,000 lines. They are the main job's path: a row of NDJSON takes 250 ns there, and 900 in the general way.
- **About 600 lines serve only the commands:** `BackupReader`, `TypedTable`, the readers of `ExportSeal`, and the detection of a format. They could move to `cli`, which would remove nothing, and would part two formats' readers from their writers.

I also took out the constructor of `InputOptions` that only passes its arguments on, and put it back: ten lines less, for a bare 0 in nine calls.

## Speed

`InputBenchmark` varied by a fifth between runs on the busy machine, also in cases whose code had not changed. So both builds ran in one JVM, in 81 short turns each. These are the medians of two such runs, in nanoseconds of CPU for a row. They include the check of a token's area, with none given.

| body | before | after |
| --- | --- | --- |
| CSV, 1,000 rows | 111, 110 | 111, 108 |
| CSV with a joined time, 1,000 rows | 416, 519 | 423, 523 |
| NDJSON, 1,000 rows | 271, 248 | 280, 252 |
| NDJSON in the general way, 1,000 rows | 984, 914 | 940, 865 |
| lines, 1,000 rows | 217, 204 | 233, 200 |
| CSV, 1 row | 829, 907 | 836, 879 |
| NDJSON, 1 row | 1,144, 1,246 | 1,314, 1,253 |
| lines, 1 row | 2,098, 2,510 | 2,310, 2,559 |

They are alike within the noise, which is up to 15% for one row.
