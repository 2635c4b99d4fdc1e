# Under a Kafka quota, the ingest of a transactional topic stood still

**Found by** checking the ingest's assumptions against Kafka 4.4.0. At 100 kB/s it had stored 1,500 of 100,000 readings after 200 s.

**Cause.** To explain a transaction's marker, `Logs` fetches that part of the log again. A broker answers a fetch that is over its quota with no records and a time to wait.
`Logs` took that for a leader that is not ready, so the consumer went back and read its own records again, which used the quota up once more.

**Fix.** `Logs` waits for that time and asks again.

**Not done.** Fetching only the marker would save the second copy's bytes. But a topic of tiny transactions would then need a round trip for each, where one fetch of 1 MiB
now explains thousands. The manual says that such a topic is fetched twice.

**Test.** `KafkaQuotaIT`, with a quota that lets the topic through once in the broker's window but not twice. Without the fix the ingest had not ended after 120 s. With it the whole test takes 25 s.
