# Small fetches read a transactional topic over 20 times

**Found by** an independent test of the Kafka ingest.

**How it showed.** The broker sent up to 790 MB for a topic of 29 MB.

**Cause.** `Compaction` kept one stretch of log for all partitions.

**Fix.** It keeps one for each, with neighbouring batches joined. The broker now sends 60 MB.

**Cost.** A small map for each partition.

**Tests.** `KafkaFetchesIT`, seen to fail without the fix.
