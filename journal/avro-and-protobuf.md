# Avro and Protobuf

**Problem.** A trial of 0.5.1 as a fleet's operator found that real topics hold Avro or Protobuf, and that public transit feeds are Protobuf files. Each needed a converter of the user's own before the ingest.

Later changes are in [typed fields](typed-fields.md) and [what the ingest may commit](what-holds-an-offset.md).

## How a record becomes readings

| option | verdict |
| --- | --- |
| Formats of the node's HTTP API | No. Nodes would load two more libraries, and call a registry on a client's word |
| A reader for each format that fills rows itself, as Parquet's does | No. Paths, `rows=`, keys of the outer object, ties, hemispheres and missing values would each be written three times |
| The library's objects (`GenericRecord`, `DynamicMessage`), printed as JSON | No. Building the `DynamicMessage` alone costs more than the chosen way's whole path. It cannot tell a plain 0 on the wire from none, and reads a field of another type as absent, which for proto3 means 0. Avro's reader makes room for whatever length a record claims, and has no limit of depth |
| **Walk the bytes with the libraries' decoders, spell the wanted fields as JSON, and give that to the reader of JSON** | Yes. "As its JSON would be read" is then true by construction |

Only names that some option could read are spelt. That is what lets a record hold a picture, a NaN or text in another encoding where nobody looks, and it bounds the JSON. Short unread text is kept if it names a hemisphere, so that rule holds too.
Every field is still checked. A Protobuf message is checked whole before any of it is spelt, so a cut file stores no row, and its JSON goes through a pipe, since two bytes of an empty row may become 200.

**Strict where the libraries are not.** A field of another wire type makes the record bad. **Lenient where they are strict:** a missing `required` field, or bad UTF-8, spoils only a row that needs it. The limit on Avro's items is one for each byte and 10,000 more, since nulls take no bytes.

**An id that the registry lacks** is remembered only for the batch in hand. All of those records were sent before the question, so the answer holds for them. For good, it would turn a registry's lag into dead letters; not at all, junk would make one request for each record.

## Speed

`FormatBenchmark`, among the commands' tests, prints the process's CPU time for each of 500,000 random readings. These are the last four of six rounds, in nanoseconds, on three cores of a machine with a load of 35 to 50. Compare only within a row.

| | JSON record | Avro record | Protobuf record | JSON file | Protobuf file | `DynamicMessage` alone |
| --- | --- | --- | --- | --- | --- | --- |
| at first | 1,900 to 2,400 | 3,260 to 3,900 | 3,620 to 4,360 | 660 to 880 | 3,040 to 3,280 | 3,980 to 4,180 |
| tests of type in place of a pattern switch (dropped) | 2,260 to 2,520 | 3,540 to 3,780 | 4,220 to 4,340 | 740 to 780 | 3,100 to 3,220 | 3,680 to 3,860 |
| a table of field numbers, and Jackson's quick printer of floats (kept; not timed apart) | 2,140 to 2,280 | 3,480 to 3,600 | 3,580 to 3,720 | 840 | 2,740 to 2,900 | 3,720 to 4,100 |

The last two rows are of the last two rounds. The profile put 30% of the time on one boxing of a `long`. I took that for the pattern switch that follows it, and then for a large eden that misses the cache; neither change gained anything.
A Protobuf file still costs 3.4 times its JSON, since it is checked, spelt and then parsed. Filling rows directly would save the last step and the floats' text, at the price in the first table.

The whole `import` command, in seconds of CPU, three runs each in turn, on a machine with a load of over 100:

| vehicles in a GTFS-realtime feed | JSON | Protobuf |
| --- | --- | --- |
| 200 | 2.9 to 3.1 | 3.2 to 3.3 |
| 500,000 | 6.4 to 7.1 | 10.4 to 12.4 |

A real feed has some hundreds, so the JVM's start is its cost. The whole Kafka ingest was not timed.

## What an independent test found

| seen | now |
| --- | --- |
| Two messages that `cat` had joined gave one reading: the second car with the first one's speed. I had built Protobuf's rule for merging, and tested it against the library | A single field that is read and comes twice makes the record bad. Writers do not send that, and the code for merging is gone |
| Under `missing=zero`, a later schema that had renamed the value stored 0 | A schema is a header, so its records are bad. Under `skip` the value is missing, since an older schema may well lack one |
