# Avro and Protobuf keep their types

**Problem.** Both formats were spelt as JSON with no knowledge of what each value was for. So a timestamp became text that no rule about numbers saw, and a double became a whole number. Names were matched one step at a time, so a velocity's `x` and `y` passed for a position. Independent tests found six wrong results of this kind.

| option | verdict |
| --- | --- |
| Flatten each schema to columns, and fill Parquet's `TypedTable` | No. Maps, unions of events and arrays have no fixed columns, and `rows=` and the outer object's keys would be written a second time. Feeds that were read by JSON's rules would be read by CSV's |
| Hand typed tokens to the reader of JSON | Not built. It would save printing and parsing numbers, but lose the quick path for plain rows, and would mend none of the six by itself |
| Spell an early timestamp as a number, so that the rule for numbers sees it | No. `time_unit=` would then apply to it, and the message would advise a unit that a typed field ignores |
| **Decode by the rows' own keys, and judge each type before it is spelt** | Yes |

A decoder now walks with a `Place`, which is built from the same `InputKey`s that rows are read by. So it knows which fields a value holds, by its whole path. JSON still carries the structure, and with it paths, rows, ties, outer keys and folders.
The one rule that needs the finished time, that 1970 is a wrong unit, has moved from Parquet's table into `TimeReader`, for all three formats.

**A position that is not on the wire.** The first plan looked ahead through a row for either coordinate. That needed a second walk through arrays and maps. Now the second plain coordinate that is absent spoils its row, which needs one mask.
It is spelt as text and not as null, since a null may let the outer object's key stand in.

**A double as sensor.** Refusing all, as Parquet does, would have stopped feeds of 15-digit IMEIs that were stored exactly. Only from 2^53 on can two ids share a double.

## Speed

The whole ingest of 400,000 records into two datasets, with all of this release's changes, on three cores that it shared with its node and broker. These are seconds of the ingest's CPU, in three turns, on a machine with a load of 50 to 80.

| | 0.6.0 | now |
| --- | --- | --- |
| Avro | 13.3, 12.5, 13.2 | 13.2, 13.1, 14.0 |
| JSON | 12.4, 9.9, 11.9 | 12.7, 11.8, 12.1 |

The medians differ by 0% and 2%, which is within the spread. `FormatBenchmark` gave these nanoseconds for a reading, over six rounds each:

| | 0.6.0 | now |
| --- | --- | --- |
| Avro record | 2,120 to 2,860 | 2,280 to 2,980 |
| Protobuf record | 2,200 to 3,960 | 2,140 to 3,520 |
| Protobuf file | 1,420 to 1,940 | 1,040 to 2,060 |

## The test of every way in

`EveryWayInIT` sends seeded reports in six formats and two layouts through HTTP, `import` and Kafka, first with one name misspelt. On 0.6.0, 5 of its 30 cases fail: nested Protobuf through both commands, and three ingests that commit under a misspelt value.
