# With `latest`, a running group jumped over records

**Found by** an independent test of the Kafka ingest.

**How it showed.** Ten deleted records cost the 990 behind them, and an added partition was started at its end. A second test
found that a run with a wrong option, on a live feed, never committed its start, so the corrected run skipped the records that it
was told it would read.

**Cause.** Kafka applies `auto.offset.reset` to every offset that is missing or out of range. The ingest took that over only for
`earliest`, and committed a start only after a poll that was not mostly bad.

**Fix.** `FirstStart` applies the setting to topics of which neither Kafka nor the notes know an offset. The starts of all
partitions are committed before any record is read, so a partition with no offset is one that was added. It is decided for each
topic, so that a topic added to `--topic` starts as it did before. A mark tells such a start from progress, which the limit on bad
records asks about.

**Cost.** One commit before the first record. A group of an earlier release that never committed in some partition reads it from
the oldest record, and reports a gap once if that is above 0.

**Tests.** `KafkaGapsIT.latestDoesNotJumpOverWhatIsLeftAfterADeletion`, `anAddedPartitionIsReadFromItsStart`,
`KafkaRecordsIT.aStartAtTheLatestIsKeptThoughEveryRecordIsBad` and `KafkaOffsetsIT.aFirstStartMayBeByDurationOrBeRefused`.
