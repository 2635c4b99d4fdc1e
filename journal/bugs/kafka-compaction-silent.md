# Compaction deleted unread records in silence

**Found by** reading the ingest, and then an independent test.

**How it showed.** 990 of 1,001 records were compacted away while the ingest was stopped. It said nothing, and exited with 0.

**Cause.** Only the log's start was compared with the position, and compaction does not move that.

**Fix.** `Compaction` is told of each offset that had no record. In a compacted topic those are a gap, unless they are older than
the group's first start in this run.

**Cost.** Transactions leave the same holes, and a consumer is shown neither their markers nor whether a batch had one. In a
partition with transactions, or without the right to describe the topic's configuration, the run prints one line and its status
stays 0.

**Tests.** `KafkaGapsIT.whatCompactionDeletedUnreadIsAGap`.
