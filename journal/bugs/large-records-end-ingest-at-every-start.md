# Large records ended the ingest at every start

**Found by** an independent test of the Kafka ingest.

**How it showed.** A backlog of 780 kB records ran a heap of 256 MiB out.

**Cause.** One poll unpacked 500 records.

**Fix.** The defaults of `max.poll.records` and `fetch.max.bytes` follow the heap, so that records of 1 MiB take a 32nd of it.
Running out with larger ones names those settings.

**Cost.** A small heap needs more polls for small records. That was not measured.

**Tests.** `KafkaRecordsIT.aBacklogOfTheLargestRecordsFitsASmallHeap`, seen to fail without the fix.
