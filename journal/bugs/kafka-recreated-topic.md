# The start of a topic that was made again was skipped

**Found by** an independent test of the Kafka ingest.

**How it showed.** A topic was deleted and made again while the ingest waited for a write. It went on at offset 500 of the new
topic, and never read the first 500 records.

**Cause.** Positions were offsets in a partition's name. Kafka's consumer keeps its position when the topic's id changes, and
tells nobody that id.

**Fix.** One rule now covers this bug and its neighbours; docs/loading.md states it, and `Starts` holds it. The consumer runs with
`auto.offset.reset=none`, and a partition stays paused until the rule has placed it. A position is an offset, a leader epoch and
the topic's id, which an admin client gives and each commit's metadata keeps. The id is the one read before the seek, so a batch
that is committed after an unnoticed change still names the old topic. That is why a check at each assignment, each fault, each
end and every 10 seconds is enough, and commits need none.

When the id changes, the consumer is replaced. It remembers the highest leader epoch that it has been shown, also by a commit, and
would take the new topic's lower epochs for stale news. For the same reason committed offsets are read through the admin client.

The id stands before the old mark, since a member of 0.4.0 refuses a mark that starts like its own and differs. An offset with no
id is taken to be in today's topic.

**Cost.** One more client and its connections. A topic that is made again ends the run with 1 even if all of the old one was read,
since nothing can show that. After a rollback, 0.4.0 does not see whose the new marks are.

**Tests.** `KafkaGapsIT.aTopicThatIsMadeAgainDuringAWriteIsReadFromItsStart`, `aTopicThatIsMadeAgainBetweenRunsIsNoFirstStart`,
and `KafkaOffsetsIT.aGroupOfTheLastReleaseGoesOnWhereItWas` for the upgrade.

**Follow-up.** An independent test found that a topic which was made again with fewer partitions was reported a second time when it grew, since the notes kept the old
topic's other partitions. They now drop those. `KafkaGapsIT.aTopicThatIsMadeAgainSmallerIsNoSecondGapWhenItGrows` shows it.
