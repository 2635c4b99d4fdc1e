# A failed first commit after the upgrade dropped the backlog

**Found by** an independent test of the Kafka ingest.

**How it showed.** With `latest`, the new default group took over the old one's offsets, was put out of the group during its first
batch, and then started at the end.

**Cause.** The inherited offsets were used up by the first assignment, before anything was committed.

**Fix.** They are first starts like any other, and are committed before a record is read. A partition in which the old group has
no offset starts at its oldest record, and no longer at the latest.

**Cost.** Nothing.

**Tests.** `KafkaOffsetsIT.theOldGroupsOffsetsOutlastAFailedFirstCommit`. The old code lost the offsets only if the poll that
assigned a partition also brought records, which the test could not force in two attempts. It fails there on the partition with no
offset.
