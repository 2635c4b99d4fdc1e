# Once a group's offsets had expired, deleted records went unreported

**Found by** an independent test of the Kafka ingest.

**How it showed.** After a stop longer than both retentions, 1,000 unread records were gone, with no word and status 0. A run that
had reported a gap also exited with 143 on SIGTERM, like any other.

**Cause.** Kafka keeps nothing of an expired group, so it looked new. After a signal the JVM picks the status.

**Fix.** `OffsetNotes` keeps the group's last offsets in a file beside the dead letters. A partition with a note and no offset
goes on at the oldest record, and what lies between is a gap. Nothing goes on from a note, since deleting a group is a usual way
to read a topic again. A failure during a stop halts with 1.

Calling every start above 0 a gap would fail the first run on any topic with a retention. Asking whether the dataset has readings
needs the right to read, and would fail a first run after an import.

**Cost.** A small synced write every 10 seconds. Without the file, as in a container with no volume, a forgotten group is a new
one, and the run only prints where it starts. After a kill the notes may be 10 seconds old, so the count is an upper bound.

**Tests.** `KafkaGapsIT.aGroupThatKafkaHasForgottenStillKnowsWhatItMissed` and `aRunThatMetAGapExitsWith1OnSigterm`.
