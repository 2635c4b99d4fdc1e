# `--exit-at-end` exited with 0 while records were unread

**Found by** independent tests of the Kafka ingest.

**How it showed.** After the broker lost a log's tail, a run ended before it had any partition. Records that were committed behind
another producer's open transaction were left unread too.

**Cause.** A committed offset at or past the end counted as read, though only a consumer that holds the partition checks it. Under
`read_committed` the end that Kafka gives is the start of the oldest open transaction.

**Fix.** `End` is asked only once the consumer has been assigned and placed. An offset past the end, or of another topic's id, is
not read. The end is the high watermark at the start, and the run says when it waits for a transaction.

**Cost.** A run waits for an open transaction, which a broker allows up to 15 minutes.

**Tests.** `KafkaGapsIT.anOffsetAtOrPastTheEndOfALogThatWasCutIsNotTheEnd` and
`KafkaOffsetsIT.theEndWaitsForAnOpenTransactionThatHidesLaterRecords`.
