# Folders that were put back amid a batch lost its first part

**Found by** an independent test of the ingest's fixes. 0.6.0 has it too.

**How it showed.** A node was copied, took part of the next batch, and was put back to the copy. The ingest committed all, and the node had 21,000 of 31,000 readings.

**Cause.** After a batch, the ingest asked only for the moment before it, which the copy has.

**Fix.** If the writer has changed since that moment, the batch is written again before it is committed. A run's first batch asks for a moment first.

**Cost.** One batch is sent twice at each change of the writer, and counts once.

**Test.** `KafkaHistoryIT.aBatchIsWrittenAgainIfTheFoldersMayHaveBeenPutBackAmidIt`.
