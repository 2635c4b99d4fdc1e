# What other programs write

**The problem.** A review of 0.5.1 tried twenty cases from public reports and eleven real files. Six of its faults stored wrong readings or dropped good ones, and ten ordinary shapes could not be loaded.
Telegraf, Spark, Iceberg, Hudi, Paimon, DuckLake, Hive and Databricks were not run. Their rules are from their manuals and from memory, and the tests imitate them.

## Tables with a log

A Delta table from delta-rs 1.5 gave count 3,338 and sum 157,263.8, for 2,919 and 125,320.67, with status 0. Its folder still had the files that an update had replaced.

| option | result |
| --- | --- |
| read the log | Six formats, with checkpoints, deletion vectors and merges on read. A reader that lacks one of those is wrong in silence again |
| refuse by a column, such as `_hoodie_commit_time` | A sound copy of the table has it too |
| refuse by the log's folder, and name a way to copy | Chosen, in `DeadFiles`. A vacuumed table is refused too, since deletion vectors leave dead rows in live files |

The logs of a Spark stream and of Databricks' jobs only list files, so those are read, and a sound folder loads. A file that was moved away from its log still passes, unless its name or footer gives it away.

A folder's name now gives a sensor or a tag to rows that lack it, in place of `FolderTags`, which refused them. It never gives a position or a value: `lat=52` is usually a coarse copy of a column.
Such files leave the quick path.

Our first walk of a folder took every file that was not hidden. An independent test left Flume's `b.csv.tmp` and an export's `.old` there, and got 4 for a cut 47, and 470 beside its correction.
A list of such suffixes would never be whole, so a part must have a format's suffix or none.

## Nulls

`\N` was stored as a sensor: count 3 from 2 sensors, for 1 from 1. So were `NULL`, `NA`, `None` and `nan`.

- A list in any letter case was not chosen, since `NAN` is an airport and `Nan` a province.
- JSON, Parquet and line protocol are left alone. They have no need of a mark.
- Quotes show a name, as in R and PostgreSQL. But some writers quote every cell, so they show it only in a row that has a bare one.
- A mark in a tag's column stays a bad row, whose message names `unknown=`. Taking `NA` for null would hide a name that was never declared.

## Small numbers

AIS has a `timestamp` of 34, the second of the minute. Our advice, `time_unit=s`, stored it on 1 January 1970.
A limit of 1971 would miss milliseconds of the day, which read as seconds reach 1972. So a number must give 1980 or later, and the advice shows the date that it would give.
Parquet's timestamps are refused only in 1970, where every wrong unit lands, since archives of weather go back further. A count from another epoch, such as GPS seconds, still passes.

## InfluxDB's clients

A real file of 765 buoys, 185 of them with no wind, got 400 and stored nothing. InfluxDB 1.6.7 stored 580. And one row outside a token's area got 403, after which Telegraf sends that batch for ever: 0 of 4 later readings were stored.

Taking `on_error` as an option would have left the default losing data. Answering 400 for the area would have lost the batch's other rows. So both are bad lines, the rest is stored, and the reply is 422.
The first wording, "bad lines dropped", made version 1's Java client retry, since it goes by InfluxDB's phrases and not by the status. The test with that client found it.
The other way round, Telegraf drops a batch on 408, and on version 1's 429. Those are now 503.

## Shapes

| shape | chosen | not chosen |
| --- | --- | --- |
| a time in the outer object | Rows share a key that none of them has. It may follow the array, as with sorted keys, so rows wait while all lack it | Falling back row by row would give a row with no `id` the feed's own |
| InfluxDB's export | A message with the command that saves whole points | Joining its lines needs a whole series in memory, since it is sorted by field |
| a sensor in two keys | Joined with a slash, which the first may not hold | With no such rule `a/b`, `c` and `a`, `b/c` are one sensor |
| blanks, prefixes, times with no date | An option each, which the refusal names | Detecting them is guessing |

To know whether rows must wait, the first of each array is copied and then read. That costs about 4,000 ns for each outer object, and nothing for further rows.

## fastparquet

It pads its pages, and 0.5.1 made an unpadded copy if the footer named it. But it keeps another writer's name when it appends. Now any file that fails is tried as a copy, from the row that it had reached.
An empty file has a list with no type in its footer, and that one byte is mended in memory.
