# Where a field comes from

## The problem

An outer object had a small reader of its own, which kept some keys as text, and each row parsed those again. It knew nothing of hemispheres, of tags that were not needed, or of a list's further datasets. So it stored wrong readings in three ways, and was the cause of two ways to end a node.

## The rule

A field comes from the row, or else from a folder, or else from the outer object, if no row of its array has it. The outer object is read by the same code as a row, into a draft of its own, and rows take converted fields from that.

Folders come before the outer object because they did so in 0.6.0. A row does not take the outer tag if another row has its own: an envelope's `"status": "OK"` would otherwise make a sparse tag `status` bad in feeds that work today.

## How rows wait

A key may follow the array, so rows must wait. With tags shared, that now includes every feed that never sends one of its dataset's tags.

| option | verdict |
| --- | --- |
| Keep the text of the keys that are read | Not built. Feeds with no tag would lose the plain reader, which takes 200 ns a row against 550 |
| Hand rows on, and refuse a late tag | `import` would have stored nulls by then, for good |
| Hold batches, and rewrite their tags | Not built. It is a second mechanism beside that for times, and a bad tag would have to take rows back |
| Keep each row's converted fields | Chosen. About 140 bytes a row whatever its text, and the plain reader can fill them |

## Speed

Nanoseconds of CPU for a row, in bodies of 1,000. Each is a run's best, in three alternate runs on a very busy machine.

| input | 0.6.0 | now |
| --- | --- | --- |
| plain CSV | 118, 150, 138 | 116, 135, 137 |
| other CSV | 318, 501, 352 | 339, 452, 508 |
| CSV for three datasets | 1,062, 569, 733 | 643, 686, 657 |
| plain NDJSON | 196, 220, 191 | 191, 291, 252 |
| JSON with escapes | 595, 702, 507 | 575, 651, 762 |
| the same, nested | 952, 1,394, 858 | 889, 1,031, 1,150 |
| JSON for three datasets | 754, 852, 932 | 913, 820, 884 |
| lines for three datasets | 1,320, 1,252, 1,365 | 1,661, 2,035, 1,149 |
| `rows=` | 195, 206, 181 | 194, 206, 198 |
| `rows=`, lacking a declared tag | 202, 219, 198 | 245, 278, 282 |
| `rows=`, sharing a time | 2,278, 2,905, 3,007 | 816, 639, 860 |

Only the last two differ by more than the runs do.

My first version walked objects and arrays in one loop, and asked the parser for each enclosing name. Nested rows took 1,090 to 1,320 against 930 to 960. Separate loops brought that back. I also blamed a lambda for each key, but a reused object gained nothing.
