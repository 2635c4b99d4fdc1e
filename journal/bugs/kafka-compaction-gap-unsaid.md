# An ingest that followed a topic committed past a gap without a word

**Found by** an independent test of the Kafka ingest.

**How it showed.** Compaction took 990 unread records. An ingest without `--exit-at-end` said nothing and committed past them. After `kill -9` the next run exited with 0, so the loss was never told.

**Cause.** `Gaps.deleted` only counted, and the count was printed at an orderly end. Its other callers printed a line of their own, but `Compaction` did not.

**Fix.** Before each commit, `Gaps` prints its count if that has grown, whatever took the records. A line for each hole would flood the log, since a compacted topic may have one at every other offset.

**Cost.** One line for each batch that met a gap. The run after a kill still exits with 0, so the line is then the only trace.

**Test.** `KafkaGapsIT.whatCompactionDeletedUnreadIsAGap`, which now also kills an ingest that follows the topic.
