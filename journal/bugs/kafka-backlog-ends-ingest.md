# A backlog ran the ingest out of heap, or was read for ever

**Found by** an independent test of the Kafka ingest.

**How it showed.** 63 MB of compressed records ended every start with a heap of 256 MiB. With a slow token, the first poll
outlasted `max.poll.interval.ms`, its commit failed, and the same records were read again.

**Cause.** `max.poll.records` was 100,000, and nothing bounded a poll's bytes. A consumer that lost its partitions forgot what it
had stored.

**Fix.** Polls have Kafka's own 500 records, and are gathered into a batch of 8 MiB. A consumer that gets a partition back goes on
past what it stored, if the committed offset has not moved meanwhile.

**Cost.** A commit for each 8 MiB. 500 records must still fit in the heap.

**Tests.** `KafkaRecordsIT.aBacklogThatIsLargerThanTheHeapOnceUnpackedIsStored` and
`KafkaTokenIT.aBatchThatOutlastsTheGroupsPatienceIsNotReadForEver`.
