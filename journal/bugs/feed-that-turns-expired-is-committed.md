# A feed that turned expired was committed

**Found by** independent reading of the code.

**How it showed.** After 100 good records, an ingest committed 10,000 whose times lay in 1970, and ran on.

**Cause.** Expired readings held up only a run with no good record.

**Fix.** From 100 expired records in a row that were sent during the run, it commits nothing until a good one comes. At 10,000 or its end it exits with 1.
Older records do not count, since a backlog's partitions are read in any order.

**Cost.** A backfill of expired readings into a silent feed needs `--keep-going`. It goes by Kafka's timestamps, so a producer that sets those to the wrong times too is not noticed.

**Test.** `KafkaDatasetsIT.aFeedThatTurnsExpiredIsNotCommitted`, seen to fail without the fix.
