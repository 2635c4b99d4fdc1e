# Two unclean elections in a row made the ingest skip records

**Found by** reading Kafka's consumer, and then shown with three real brokers.

**How it showed.** Broker A took 10 records alone and died. B led, and took others at the same offsets, which the ingest read. B died, and A led again. The ingest went on at its offset
in A's log, never read the records below it, and exited with 0.

**Cause.** The consumer asks the leader where the epoch of its position ends. A leader that never had that epoch answers with the end of the one before (`LeaderEpochFileCache.endOffsetFor`
in Kafka 4.4.0), and names that epoch. `SubscriptionState.maybeCompleteValidation` compares only the offset, so a log that is long enough passes.

**Fix.** `Logs.parted` asks the same question and compares the epoch too. The ingest asks before it moves a position into another epoch, every 10 seconds, and before `--exit-at-end` ends.
A log that has parted is read again from its oldest record, and is a gap. If the leader cannot be asked, the position stays, and those records are read again.

**Not enough.** Rewinding when the epoch falls finds only the case in which A's log is the longer. With two of the same length the next record has a higher epoch, or there is none.

**Cost.** One request to each leader every 10 seconds, and one for each change of epoch. A replica that was rebuilt from a compacted log may lack an epoch whose records are all gone; a position in that epoch
would then be a false gap.

**Test.** `KafkaElectionsIT`, with a shorter log, an equal one, one that grows, a running ingest, and a topic that loses nothing.
