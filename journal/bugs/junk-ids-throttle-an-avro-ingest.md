# A little junk cost every batch of Avro six seconds

**Found by** an independent test of the ingest's fixes. It was never released.

**How it showed.** One record in 1,000 seemed to name another schema. A backlog of 140,000 took 132 s, where 0.6.0 took 18 s.

**Cause.** An old record's unknown id got six seconds in each batch, since its time may be its event's.

**Fix.** After a wait in vain, old records get none for a minute. So junk takes about a tenth of the time at most.

**Cost.** In that minute, a record that bears an old time and is ahead of its registry becomes a dead letter, as it did in 0.6.0.

**Test.** `SchemaRegistryTest.junkWithManyIdsDoesNotCostEachBatchAWait`.
