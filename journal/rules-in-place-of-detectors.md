# Rules in place of detectors

**The problem.** Release 0.5.1 had four known issues in which input was stored wrongly with no refusal: a shifted row of CSV, a tag that was null for good, an export that lost its tags, and a pipe whose end voided its rows.
Each had a detector that was usually right, and each detector had been widened two or three times. A review of 0.5.1 found two more of the same kinds: a posted export of 19 readings lost every heading, and the manual's own `zcat … | import -` stored 97 for 17.
It also found that the newest detector refused sound files: a real bus file of 127,517 rows stopped at line 1, and the aircraft `406123` and `400E12` were taken for halves of numbers.

In each case two inputs have the same bytes and different meanings. So the sender must say which is meant, and the only choice is which meaning needs an option.

## The width of a row

| option | result |
| --- | --- |
| widen `SplitNumbers` again | Its 177 lines missed `Ulm, west`, and a split number in a row that also lacked its value |
| every row has the header's cells | The review's first patch. It failed `aLastCommaHidesNoSplitNumber`: under a header that ends in a comma, `52,5,13.4,47.5` has just that width |
| that, and cells past the last name are empty | Chosen. With the other rules, 32 of the input's 545 tests had to change |
| let the first row set the width | Not built. A shifted first row would set it, and a request of one row has no other |

Rows that all end in a separator are ordinary, so one option must load them.

| option | result |
| --- | --- |
| `skip=1` and `columns=` | The review's advice. It is two options and a list, and does not serve joined files |
| a switch that allows a last separator | It serves one shape. Spreadsheets also write several, or give them only to the header |
| `cells=6` | Chosen. It serves all three shapes, the refusal can name the number, and it is as strict as the rule: a split cell makes 7 |

The advice is itself a risk, since a shifted row looks like one that ends in a comma. So it is given only while no row has had the header's width.

**What is left.** A row that both lacks a cell and has a split one is valid input. So is any split under `columns=…,...`, which asks for no width.

## Tags' names

`tag.heading=course` beside `{"bearing": 5}` is a mistake, and beside `{"accuracy": 5}` a parked car. [The earlier entry](bugs/misspelt-tag-is-stored-as-null.md) concluded that no fix was left.
That held only while the manual promised that the second is stored. Now a name that an option gives must be there, and `bearing?` says that it may be missing.
`MisspeltTags`, `MisspeltKeys`, `NamedTags`, `NamedKeys` and a pipe's million waiting rows are gone.

- Requiring every declared tag was not chosen, since a declaration would stop a running feed.
- The review's patch only took the question mark off. A spreadsheet's column `Moving?` would then have been missed in silence, which is the very fault. So the name matches with the mark too.
- The patch checked `columns=` wherever options were made. The commands first make them with no tags, and so refused every tag's name. The check now waits for the dataset's tags.

## Exports

A tiny or sorted export has the bytes of a file with unused columns. 0.5.1 asked the order of the rows, a checksum in the file's attributes, and every dataset of the cluster. Now all text that begins as an export does is refused if a further column is no declared tag.
The check is in `Input`, so writes, `import` and Kafka share it, and `DroppedTags`, `ExportSources` and `TagCheck` are gone.

**The cost is real.** JavaScript spells a time as an export does. So a feed of `sensor`, `time`, `lat`, `lon`, `value` and `battery`, in that order, now needs `drop_tags=true`. Eleven of our own test cases were such files.
Refusing only values that a tag could hold was not built: that feed would then be refused whenever its battery level happened to be whole, which is worse than always.

An independent test found that chance is left all the same. Java prints a time with three decimals only if its microseconds are zero, so one record in hundreds looks like an export. The Kafka ingest took those for bad records, committed, and exited with 0: 297 of 300 were stored.
It now stops there and commits nothing. A write still gets 400, which its sender sees. Sparing JSON was not chosen, since an export of one reading has the same bytes.

## Pipes

Gzip has its checksum at its end, and a GeoJSON collection may have its `crs` there.

| option | result |
| --- | --- |
| hold the rows until the end | Tried for 0.5.1. [A live feed stored nothing](bugs/live-pipe-stores-nothing.md) |
| spool to a file | The same, until the disk is full |
| send them, and warn | 0.5.1. Wrong readings stay |
| refuse both | Chosen. Lone features still pass, since each is whole before it is stored |

No rule helps `zcat`. It hands on damaged text and then fails, and a pipe does not carry its exit status. That is damage which leaves valid input, so the manual now gives `import` the files.

## Other checks

Of 123 variants of a CSV, a JSON and an NDJSON file as people save them, 78 gave the clean result, 29 were refused with a cause, and 15 were changed on purpose.
One differed in silence: blanks around a sensor stay part of its name, as the manual and RFC 4180 say. Trimming them would count a file of 0.5.1 twice when it is loaded again.

The check for exports also made 1,305 reads of `PlainRowsTest` end early, and it still passed. We found that by logging which tests reach the refusal.

## Speed

`InputBenchmark` ran on 3d546e82 and its parent in turn, three times each, on two cores of a busy machine. Figures are each run's best, in nanoseconds of CPU for a row.

| input | before | after |
| --- | --- | --- |
| CSV, 1,000 rows | 208, 218, 212 | 211, 234, 219 |
| NDJSON, 1,000 rows | 401, 404, 379 | 451, 416, 321 |
| line protocol, 1,000 rows | 351, 390, 360 | 430, 416, 359 |
| CSV, one row | 857, 974, 876 | 860, 1,013, 868 |
| NDJSON, one row | 1,662, 2,169, 1,882 | 2,049, 2,214, 1,895 |
| streamed CSV, one row | 4,827, 5,134, 5,033 | 5,398, 6,395, 5,754 |
| JSON with `rows=`, one row | 2,723, 4,759, 3,238 | 7,757, 7,485, 6,278 |

The plain parsers are alike within the noise, which was about a fifth. A stream pays some 700 ns once for its longer head. Each outer object pays some 4,000 ns, since [its first row is copied](what-other-programs-write.md#shapes).
