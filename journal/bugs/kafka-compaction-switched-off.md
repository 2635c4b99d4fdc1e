# Compacted records were skipped in silence once the policy was delete

**Found by** an independent test of the fix for [compaction](kafka-compaction-with-transactions.md).

**How it showed.** A topic was compacted while the ingest was stopped, and then set to `delete`. The next run stored 21 of 1,011 readings, and exited with 0.

**Cause.** Holes were checked only if the present policy was `compact`, but they come from a past one.

**Fix.** Every hole is checked, and the policy is asked for only [where the log is gone](kafka-false-gap.md).

**Cost.** Every partition with transactions is fetched twice, and no longer only a compacted one. The effect on speed is not measured. Other partitions have no holes, and pay nothing.

**Tests.** `KafkaGapsIT.compactionIsAGapThoughItHasBeenSwitchedOff`.
