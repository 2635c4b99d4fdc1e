# Rules for input

**The problem.** Release 0.4.1 had thirteen known issues about input, and each fix had brought the next. Its parser asked what text looks like
(is this a time, is that a row) and judged one row by others. Each such guess has inputs on both of its wrong sides.
A study found four more silent faults, and reports about other products gave eleven more kinds.

## The options

| option | result |
| --- | --- |
| mend each guess | This is what 0.4.1 did, and the thirteen are what it left |
| be as strict as a database | In the study, DuckDB, PostgreSQL and ClickHouse, given the columns, insisted on a row's width and refused titles. All made one row of two ditto marks, and none refused an interval |
| detect more | DuckDB's detection passed over titles, and dropped a good row that way |
| [seven rules](../docs/loading.md#rules) that count cells and judge a row alone, with options for the rest | chosen. The study's rough patch took silent misreads in its 160,000 spoiled files from 20,465 to 0 |

`StrayQuotes`, `TimeDoubts`, `TimeDigits`, `GluedRows` and `WrappedHeader` are gone. The price is that some input which loaded needs an option now; the changelog lists it.
Seven issues are fixed, and [six are limits](text-with-two-meanings.md).

`SpoiledFilesTest` is a new generator after the study's description. It changes a good file of two to four rows in one way. A file counts as wrong if it gives other readings
with no message, stores a reading that it never held, or is valid and refused. A third have sensors that start with `#`, which inflates the counts of 0.4.1.
These are for `-DspoiledFiles=20000`:

| change | wrong in 0.4.1 | now |
| --- | --- | --- |
| none; a title | 0; 0 | 0 |
| a valid note | 102 | 0 |
| joined rows | 1,629 | 0 |
| two stray quotes | 175 | 0 |
| one wrong quote | 143 | 0 |
| a row above the header | 3,033 | 0 |
| NUL or Ctrl-Z before a row | 8,944 | 0 |

## Where the rough patch was changed

All but the first were found by reading it.

- It took a whole first file with no value column for titles, which 0.4.1 refused. A count of passed lines is too weak an answer to lost rows.
  So a line above the header is also refused if it lacks only the value, and the input's own reader of times accepts one of its cells.
- It missed `52,5,13.4,47.5` under a header that ends in a comma, and `1,234.5` before an empty last cell. Any filled cell past the last name now counts.
- It refused a line of units such as `#name,UTC,deg` below a `#` header, where `skip=` cannot reach. A `#` line with no digit holds no time, and is a comment.
- Below a mebibyte of comments it stored nothing and said nothing.
- It left the quick path for every header that ends in a comma. Now only a row that fills such a column does.

## The further kinds

| kind | chosen | not chosen |
| --- | --- | --- |
| hemispheres in their own cells | A row is bad if it has no minus, and unread cells name both a north or south and an east or west, not just N and E | Column names are anything. One letter alone is an ordinary heading. Demanding that the letter follow its number misses JSON with sorted keys. Two wind directions in Europe are refused, and need `hemispheres=none` |
| rounded ids | Bad if the id has a mark or a plus, and its exponent stands for digits | Any exponent would refuse hexadecimal ids such as `3e4512`. Trusting any quoted id would miss tools that quote every cell |
| stored sensors that a rule doubts | CSV exports quote the sensor and the time and nothing else, as they did for sensors that look like rows. Sealed exports and restores are trusted | An unsealed earlier export has the bytes of a damaged file, and needs an option. So does a JSON export of under 13 readings with a rounded id |
| annotated tables | `#` lines that cannot be readings are passed over if the same header follows | Passing over all `#` lines would lose cut rows of `#17` |
| a snapshot with no array | `null` is empty, and a missing key is a bad row | Taking a missing key for empty would let a misspelt `rows=` store nothing in silence |
| an empty range | 400 if `from` and `to` are the same date or rounded time | Refusing all equal bounds would fail `from=now/d` at midnight, and pollers that ask twice in a millisecond |

A failed attempt: to look for hemispheres without a limit on unread JSON texts, we streamed them through Jackson's `readString`. That enforces the same limit of 1 MiB.
So the limit now holds for those texts too, unless `hemispheres=` is given.

## Speed

`InputBenchmark` ran on 0.4.1 (40900238) and on the rules (daad9464) in turn, four times each, on a quiet AMD EPYC of 32 cores. Figures are nanoseconds of CPU for a row.

| input | 0.4.1 | the rules |
| --- | --- | --- |
| geometric mean of 15 forms, in requests of 1,000, 16 and 1 rows | 686, 622, 618, 596 | 605, 607, 601, 584 |
| streamed CSV, 1,000 rows | 145, 168, 174, 143 | 141, 153, 140, 140 |
| CSV with `columns=`, one row | 1,745, 1,626, 1,756, 1,679 | 1,570, 1,529, 1,565, 1,490 |
| CSV with unread cells, 1,000 rows | 186, 178, 181, 179 | 193, 194, 186, 188 |
| GeoJSON, 1,000 rows | 439, 447, 437, 424 | 471, 453, 484, 457 |

Overall the two are alike: the ratio of the medians is 0.97, inside the range of 0.4.1. The search for hemispheres cost 6% with unread cells, and as much in GeoJSON,
where it looked at `Feature` and `Point` for nothing. It now leaves GeoJSON alone, and passes other text by its first letter. That change was not timed.

## Other checks

A real day of Austin's buses gives its known count and sum. Of 69 variants of a CSV file as people save it, 55 gave the clean result, and of 28 of JSON, 20.
Three had no rows. The other 19 hold a bad value or line, and were refused with its place. A row of units, a total and a Markdown fence got only a symptom, such as "time is empty". A line with no digit in its time now names those causes, and `on_error=skip`.
