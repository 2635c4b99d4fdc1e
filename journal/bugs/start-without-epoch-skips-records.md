# An offset with no epoch skipped records after an unclean election

**Found by** an independent test of the clients and connectors.

**How it showed.** A group first started on a partition whose records had all expired, at offset 1,000. An unclean election cut the log back to 100, and 1,000 records came. The ingest stored 100, and exited with 0.

**Cause.** A position got an epoch only from a record that was read. One that was put at the oldest record, or set by hand, had none, and nothing checks such a position.

**Fix.** A position at the oldest record keeps the epoch that Kafka gives with it. Any other gets that of the record before it, which `Logs.withEpochs` finds by bisecting the epochs' ends.
`Logs.parted` now checks starts too. It excuses only an epoch that would have begun just at the start, since that leader may never have written. A start that 0.5.0 committed with no epoch counts as lost if the log now has older records.

**Where no fix is possible.** An offset that was set by hand says nothing of its log, so a cut before the ingest first sees it passes unnoticed. What 0.5.0 committed just after a gap looks the same.

**Cost.** A few questions to the leader for each such partition, once. By reading, a start of 0.5.0 gives one false gap if it was taken over from an older group's offset with no epoch.

**Test.** `KafkaCutLogsIT.recordsBelowAnOffsetThatNoRecordLedToAreRead`, for six ways to such an offset.
