# An earlier fetch explained away what was compacted since

**Found by** an independent test of the clients and connectors.

**How it showed.** The ingest was paused while a transaction committed and Kafka compacted. It stored 21 of 1,001 records, and named no gap.

**Cause.** As [with a follower](follower-compaction-hides-gap.md), but the second fetch was kept from before the compaction.

**Fix.** The same. That a batch was aborted stays true, unless the log is replaced. So a kept fetch also has its epochs, and is dropped if the consumer meets another one there. No test covers that last part.

**Cost.** One more fetch at a change of leader.

**Test.** `KafkaReplicasIT.aTransactionThatIsCompactedAfterAnEarlierFetchIsAGap`.
