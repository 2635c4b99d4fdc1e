# A feed that turned expired was committed

**Found by** independent reading of the code.

**How it showed.** After 100 good records, an ingest committed 10,000 whose times lay in 1970, and ran on.

**Cause.** Expired readings held up only a run with no good record.

**Fix.** After an expired record that was sent during the run, it commits nothing until a good one comes. It exits with 1 at 10,000, or at its end if they are 100.
Older records do not count, since a backlog's partitions are read in any order.

**Cost.** A backfill of expired readings into a silent feed needs `--keep-going`. It goes by Kafka's timestamps, so a producer that sets those to the wrong times too is not noticed.

**Test.** `KafkaDatasetsIT.aFeedThatTurnsExpiredIsNotCommitted`, seen to fail without the fix.

**A second independent test** sent them ten at a time. The first fix waited only from the hundredth, so 90 were committed, though the message said that none was. The test now has that case, seen to fail before. Under `--exit-at-end` the first 99 may still be committed, since members wait for each other's commits.
