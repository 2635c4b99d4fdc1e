# One line of line protocol stalled a feed of JSON

**Found by** a second independent test of the connectors.

**How it showed.** After one such record no later one was stored, and the ingest said "retrying" for ever.

**Cause.** A dataset with readings but no declared measurement gives 503, so that InfluxDB's clients keep their batch. The ingest retried that like any other.

**Fix.** The commands do not retry that answer. The line is a bad row, and a feed of nothing but such lines stops the ingest uncommitted.

**Cost.** Such a batch is written twice.

**Test.** `KafkaSoundRecordsIT.aStrayLineDoesNotHoldUpAFeedOfJson` fails without the fix.
