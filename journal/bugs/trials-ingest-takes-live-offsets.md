# An ingest into a trial made the live cluster skip those records

**Found by** an independent test of the operator's tools.

**How it showed.** The usual ingest was run once against a trial. Both ingests exited with 0, and the live cluster had 1,100 of 2,100 readings for good. Putting older folders back did the same.

**Cause.** A fork keeps the cluster's and the dataset's ids, and those were all that an offset named.

**Fix.** An offset also names a cut that has its rows, and that cut's writer. The ingest refuses one that the cluster's history lacks, and checks its own after each batch. See [the decision](../offsets-name-a-history.md).

**Cost.** One more request for each batch. An ingest of 0.6.0 refuses the new offsets. After a trial has moved a group, the live ingest needs a new one.

**Test.** `KafkaHistoryIT` fails without the fix.
