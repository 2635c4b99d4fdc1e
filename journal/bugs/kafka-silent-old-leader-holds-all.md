# After a failover from a silent broker, no partition was read for 30 seconds

**Found by** an independent test of the fix for [absent brokers](kafka-one-broker-holds-all.md).

**How it showed.** A leader was paused, and Kafka failed over. A partition on a sound broker then went unread for the request time-out.

**Cause.** The first record of the new epoch is checked on the polling thread, and `Logs` first asked the leader that it remembered.

**Fix.** Before it checks records, `Offsets` gives `Logs` the leaders that the consumer knows. That takes no request, whereas the admin client might ask the silent broker.

**Cost.** A pass over the topic's partitions for each poll that brings records. A leader that goes silent between a fetch and its check still costs the time-out.

**Tests.** `KafkaLeadersIT.aSilentFormerLeaderIsNotAsked`.
