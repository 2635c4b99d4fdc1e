# Parquet

## The problem

A traffic service keeps its history in a data lake. `import` refused those files with "save it as CSV or JSON first", and `export` could not write one.

## Reading

| option | verdict |
| --- | --- |
| Nodes take Parquet | No. A file is read from its end, so a node would hold a whole body, and load a decoder and three native codecs |
| Turn the table into CSV text, and pipe that into the CSV reader | Little code, but rows are then numbered by lines, and a typed `1.234` could be doubted as a thousand and more |
| Convert each type straight to the stored integers | Quickest, but rounding, time zones, ranges and their messages would be written twice. A table and its CSV copy must give the very same readings, or a resend counts twice |
| Spell each cell as a CSV would, and hand it to the one `RowDraft` | Chosen. `ColumnText` knows the types, and nothing about readings |

The library is Hardwood 1.1.0, one jar whose codecs Kafka's client already brings. The fallback of 13 jars was not needed.

What the types forced:

- A `FLOAT` is spelt at its own shortest form. Widened first, 52.52 would become 52.5200005.
- Java spells a double of 1.7096256E12 with an exponent, which the rule on rounded times refuses. A double holds such a time exactly, so large doubles are written out. A float does not, and stays refused.
- Writing large doubles out was a mistake for sensors, which an independent check found. pandas makes doubles of a column of ids once it has held a NaN, and two ids of 19 digits then became one sensor, with no message.
  A bound at 2^53 would still spell 17 as 17.0. So a column of floats is refused for the sensor.
- `INT96` timestamps are UTC from some writers and local from others, so they need `--tz`.
- The library's strings replace bad UTF-8, which could make two sensors one. The bytes are decoded strictly instead.
- Other text columns are read too, for the rule that refuses hemispheres in columns of their own. `--hemispheres none` saves that.
- Each group of rows names its own codec, so all are checked before the first row is sent.
- A CSV may begin with `PAR1` or `PARENT`. A Parquet file has a control character within its first eight bytes.

## Writing

Only `finish` writes the footer, so no tool takes a broken export for a whole one, and no seal is needed. `export -o` replaces a file only if its footer has
`gridfold.cut` and names this library as the writer, since a tool that edits a table may keep its metadata.

## Checked

With DuckDB 1.5.1 and pyarrow 25.0.0:

| check | result |
| --- | --- |
| Capital Metro's buses of 2016-05-30, written by DuckDB, imported, and then imported as CSV | count 7,314, sum 40420.46272 |
| DuckDB on the export of that | the same. pyarrow shows the five types, zstd and the cut |
| 12 million random rows, as Parquet and then as CSV, and exported | 12,000,000 and 780064641.8 in the source, in Gridfold and in DuckDB's reading of the export |

Single runs on three cores of a busy machine, shared with the node, so only the ratios mean anything:

| 12 million rows | CSV | Parquet |
| --- | --- | --- |
| `import --dry-run` | 3.9 s | 11.4 s |
| `export` | 8.4 s, 813 MB | 12.8 s, 213 MB |

So spelling and reading again costs three times a plain CSV row. A third of the samples are in printing doubles, a tenth in reading times back, and a fifth in making and decoding strings.
No one change would halve it. Four files are read at once and a lake has many, so it stays. If one large file matters, read its groups of rows in parallel.
