# Records that only a follower had compacted passed for aborted ones

**Found by** an independent test of the clients and connectors.

**How it showed.** With `client.rack`, 11 of 50,001 records were stored, and the ingest exited with 0.

**Cause.** A hole was explained by any whole transactional batch in a second fetch. That holds only if the second fetch is later than the consumer's, and of the same replica.

**Fix.** The second fetch has the consumer's isolation level, so Kafka names the aborted transactions in it. Only their batches and markers explain a hole (`Batch`).

**Cost.** None. The gap is reported, and the leader's copy of those records is not read.

**Test.** `KafkaReplicasIT.aTransactionThatOnlyTheFollowerHasCompactedIsNotPassedOverInSilence`.
