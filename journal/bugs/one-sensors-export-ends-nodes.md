# One sensor's export with a filter ended the nodes that served it

**Found by** independent tests of the store and of answers, under random questions.

**How it showed.** `readings?sensor=mic-1&min_value=80` ended a node with an `ArrayIndexOutOfBoundsException`, if the sensor had over 4,096 readings in one cell. The next try ended the next node.

**Cause.** There were two. `OneSensorsRows` gives batches of up to 32,000 rows, and `RowFilter.keep` took only a chunk of 4,096 without checking. And any exception in a search or a scan stopped the process.

**Fix.** `RowFilter.keep` takes a list of any length, a chunk at a time. Work that only reads now hands an exception to `Loop.onReadFailed`, which logs it sparingly: a replica's search or page, a made-up search, and a gateway's planning, adding up and decoding.
The replica answers `FAILED`, the gateway asks the others, and the request gets 500 once all in reach have failed. `FAILED` needs feature level 2; before that the replica says `ABSENT`, and the request ends in 503.

| option | why not |
| --- | --- |
| 500 at the first replica's failure | a fault of one machine would then cost queries |
| let the simulation go on too | failing over would hide such faults from every seed. There they still fail the run, unless a test expects them |

**Cost.** A request that always fails is searched on each replica. An `Error`, such as running out of heap, still stops the node.

**Tests.** `UsualSizesTest.eachQuestionWithEachFilterEqualsAScan` asks each question with each filter at a real node's thresholds, for one sensor, one place and one instant. `FailedReadsTest` makes searches and scans throw.
