# Compaction in a partition with transactions kept status 0

**Found by** reading the fix for [compaction](kafka-compaction-silent.md), and then shown on a real broker.

**How it showed.** Three of a committed transaction's four records were compacted away unread. The ingest printed one line and exited with 0.

**Cause.** A consumer is shown neither markers nor aborted records, so their offsets look like those that the cleaner took. The ingest gave up on any partition that had a transaction,
and on any topic whose configuration it may not describe.

**Fix.** Markers and aborted records are still in the log, and what the cleaner took is not. So for a hole in a compacted topic, `Compaction` fetches the batches there from the leader, and reads
their headers. An offset in a marker, or in a whole batch of a transaction, is no gap. Any other is. The topic's policy only spares other topics that fetch, and is asked again every 10 seconds.

| other way | why not |
| --- | --- |
| a second consumer with `read_uncommitted` | it shows aborted records, but still no markers |
| fetching one batch at a time, and watching the position | a round trip for each transaction, and an emptied batch looks like a marker |
| allowing each hole one marker | aborted transactions and interleaved producers leave longer ones |

**Cost.** A compacted partition with transactions is fetched twice. `LeaderCalls` uses Kafka's network client, which is no public API, so an upgrade of Kafka may need an edit there.
The cleaner also takes aborted records, and leaves nothing that says so. If it takes them before the ingest has passed them, they count as a gap, as they do when a retention deletes them.

**Test.** `KafkaGapsIT.compactionIsToldFromTheHolesThatTransactionsLeave`.
