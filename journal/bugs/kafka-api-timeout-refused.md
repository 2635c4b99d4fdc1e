# Consumer settings that 0.4.0 took kept the ingest from starting

**Found by** an independent test of the fixes to the Kafka ingest.

**How it showed.** With `default.api.timeout.ms=20000` in `--properties`, the ingest ended with "Failed to create new KafkaAdminClient".

**Cause.** The new admin client got the consumer's settings as they were. Unlike a consumer, it refuses a `request.timeout.ms` above that time-out.

**Fix.** `Brokers` lowers the admin client's request time-out to fit. It costs nothing.

**Test.** `KafkaRecordsIT.callsMayTimeOutSoonerThanRequests`.
