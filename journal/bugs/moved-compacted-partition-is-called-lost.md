# A compacted partition that only moved is reported as a gap (open)

**Found by** an independent test of the clients and connectors.

**How it showed.** Compaction took all records of the last epoch that was read, and the partition then moved. The ingest said that Kafka had lost its end, read it again and exited with 1. Nothing was lost.

**Cause.** A new replica learns epochs from the batches that it copies, so it lacks that one. A missing epoch is also the only sign of [a leader that returned](kafka-returning-leader.md).

**Why no fix is possible.** By reasoning, two histories leave the same log, epochs and commit. In both, A writes 0 to 99 in epoch 0, B writes 100 to 109 in epoch 1, the ingest reads those, and A leads again and writes the same keys from 110 on.
In the first, the elections are clean, and the partition moves after the compaction. In the second they are unclean, and A had ten records of its own at 100 to 109, which compaction takes unread. Either way epoch 0 ends at 110, and nothing lies between 100 and 110.
Status 0 for the first would hide the loss in the second. The topic's settings do not decide it, since an operator can force an unclean election.

**What changed.** For a topic that may be compacted, and a log that reaches the position, the message names both causes.

**Test.** `KafkaReplicasIT.aCompactedPartitionThatOnlyMovedHasNoGap`, which is expected to fail.
