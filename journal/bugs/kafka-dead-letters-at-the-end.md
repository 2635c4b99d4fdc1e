# Dead letters were lost if the ingest ended during their move

**Found by** reading the fix for [moved dead letters](kafka-dead-letters-moved.md), and then shown on a real broker.

**How it showed.** The file was copied, a bad record came, the ingest ended, and the file was deleted. That record was in no file, and its offset was committed.

**Cause.** Only a running ingest writes its latest lines again, and one that failed did not even look once more.

**Fix.** However a run ends, it watches the file until its last line is 5 seconds old.

**Cost.** A run ends up to 5 seconds later if it has just met a bad record. `kill -9` at that moment still loses the line, since `mv` takes no lock.

**Test.** `KafkaRecordsIT.deadLettersThatAreMovedAsTheIngestEndsLoseNothing`.
