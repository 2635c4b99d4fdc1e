# Compaction deleted unread records in silence

**Found by** reading the ingest, and then an independent test.

**How it showed.** 990 of 1,001 records were compacted away while the ingest was stopped. It said nothing, and exited with 0.

**Cause.** Only the log's start was compared with the position, and compaction does not move that.

**Fix.** `Compaction` is told of each offset that had no record. In a compacted topic those are a gap, unless they are older than
the group's first start in this run.

**Cost.** Transactions leave the same holes. [Telling them apart](kafka-compaction-with-transactions.md) takes a second fetch.

**Tests.** `KafkaGapsIT.whatCompactionDeletedUnreadIsAGap`.

**Follow-up.** An independent test of this fix found a false gap. Only the process that chose the first start knew the partition's end at that time, so a second run or
another member took older holes for losses. Now each commit's metadata carries that end (`owed from 1001`) until the position has passed it. Holes below an offset in the
notes are no gap either, as when Kafka has forgotten the group. The same test covers both.
