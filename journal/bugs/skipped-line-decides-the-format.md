# A skipped line decided the format

**Found by** an independent test of the Kafka ingest.

**How it showed.** With `--skip=1`, CSV below a line of JSON was refused.

**Cause.** `InputFormat.ofContent` looked at the skipped lines.

**Fix.** It looks below them, for `import` too.

**Cost.** None.

**Tests.** `KafkaRecordsIT.aSkippedLineDoesNotDecideTheFormat`, seen to fail without the fix.
