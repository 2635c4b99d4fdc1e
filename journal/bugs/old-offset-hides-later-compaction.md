# After a log was cut back, compaction went unreported

**Found by** an independent test of the clients and connectors.

**How it showed.** A group had read to 5,000, and an unclean election cut the log to 100. Of 1,001 later records Kafka compacted 990 unread, and the ingest exited with 0.

**Cause.** The offset from which records are owed was a maximum over all that the process had seen, and belonged to no log.

**Fix.** It is now a part of the `Position`, with an epoch, and the table of maxima is gone. A recovery lowers it to where the logs part. If the cut lies ahead of the position, the first record of a later leader makes
`Compaction` ask where that epoch ends, lower it, and report the lost end.

**Cost.** A commit's mark has the epoch while something is not owed, and the notes have a line with each epoch. 0.5.0 takes that line for a comment. What 0.5.0 wrote has no epoch, so only a recovery lowers it.

**Test.** `KafkaCutLogsIT.compactionAtOffsetsThatAreUsedAgainIsAGap`, for a group that had read, had only started, was forgotten, or was set back by hand.
