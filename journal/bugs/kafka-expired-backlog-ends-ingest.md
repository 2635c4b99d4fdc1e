# A backlog that began with expired readings ended the Kafka ingest

**Found by** an independent test of the ingest's guard against a wrong time unit, before that guard was released.

**How it showed.** Over a link of 50 Mbit/s, the ingest stopped at every run, since all that it had read was past the retention. Current readings lay behind those.

**Cause.** It took one empty poll for having caught up.

**Fix.** It has caught up only when each of its partitions has no lag.

**Test.** `KafkaOffsetsIT.aBacklogOfExpiredReadingsIsReadThroughHoweverSlowly`.
