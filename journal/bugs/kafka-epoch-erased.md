# Commits erased the leader epoch of quiet partitions

**Found by** an independent test of the Kafka ingest.

**How it showed.** After a run in which a partition had nothing new, the broker lost that log's tail. The next run skipped 500 new
records, with status 0.

**Cause.** For an empty fetch, `nextOffsets` gives the same offset with no epoch, and that was committed. Kafka's consumer checks
for a cut log only if the position has an epoch (`SubscriptionState.maybeCompleteValidation` is where the check ends).

**Fix.** A position changes only when its offset rises, and a start at the latest record takes its epoch from the broker. After a cut the partition goes on at the oldest record.

**Failed attempt.** Going on at the offset where Kafka says that the logs part saves a second reading, but lost 1,990 of 207,784
records under three brokers with repeated unclean elections. The consumer asks about its last epoch only, and the logs may part
within an earlier one. `StartsTest` holds that.

**Cost.** A cut log now ends the run with 1, since unread records may have gone with it. An offset whose epoch 0.4.0 has erased
gets one again with its next record.

**Tests.** `KafkaGapsIT.aQuietPartitionKeepsTheEpochThatShowsItsLostTail`.
