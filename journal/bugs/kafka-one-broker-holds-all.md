# One broker that was away held up the partitions of the others

**Found by** an independent test of the Kafka ingest, with three brokers.

**How it showed.** An ingest that started while an added partition had no leader read none of the others until that broker returned. And a silent broker that held none of its partitions stopped it for 30 to 60 seconds at a time.

**Cause.** The thread that polls also asked the brokers, and waited. It asked for the oldest offset of the partition with no leader, and every 10 seconds for the topics' ids, which Kafka's admin client sends to any broker.

**Fix.** A partition with no leader stays paused, and is looked at once a second. The routine questions run on other threads (`Errand`), and the polling thread takes their answers unless it has learned more since.
The leaders that `Logs` asks are kept until a call fails.

**Cost.** A start, a rebalance, a gap and `--exit-at-end` still wait for their answers, and a group's very first start needs every partition's leader.

**Tests.** `KafkaElectionsIT.anAddedPartitionWithNoLeaderHoldsUpNoOther` and `ErrandTest`.
