# With the option that it advised, the ingest committed a topic unstored

**Found by** an independent test of the Kafka ingest.

**How it showed.** With `--skip=1` on records of one line, it stored nothing, committed every offset and exited with 0.

**Cause.** A record with neither good nor bad rows was counted as nothing.

**Fix.** A record that has only lines which are passed over is bad, so it is a dead letter and counts towards the stop. That also
covers records which look like comments. The advice now says when the option is right. A header alone or an empty array is still
no fault.

**Cost.** A producer's records of only comments are now dead letters.

**Tests.** `KafkaRecordsIT.aRecordThatIsWhollyPassedOverIsBad`, seen to fail without the fix.
