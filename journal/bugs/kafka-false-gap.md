# Deleted markers counted as lost records

**Found by** an independent test of the fix for [compaction that was switched off](kafka-compaction-switched-off.md).

**How it showed.** Kafka deleted transactions that the ingest had fetched but not yet handled. It stored every reading, and still reported a gap and exited with 1.

**Cause.** That fix explains every hole by fetching it again. A fetch below the log's start gives nothing, which was taken for what compaction leaves.

**Fix.** A deletion takes a log's start, and so leaves no hole in what was already fetched. Below the log's start the topic's policy decides again, and above it the log does.

**Where no fix is possible.** If the topic is compacted, or its policy may not be read, a marker and a compacted record have both left nothing, and a consumer is shown neither. The hole then counts, since the count is an upper bound.
A hole passes unseen only if compaction made it, was switched off, and Kafka then deletes that part between the two fetches.

**Cost.** Two more questions to the brokers, only after such a deletion.

**Test.** `KafkaGapsIT.markersThatAreDeletedAfterTheyWereFetchedAreNoGap`.
