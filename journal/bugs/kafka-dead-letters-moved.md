# Dead letters could be written to a file that had just been deleted

**Found by** reading the ingest.

**How it showed.** A move to another file system is a copy and a deletion. Lines written through a handle that was opened before
it were lost, and their offsets committed.

**Cause.** Nothing checked that the path still named the file.

**Fix.** After the sync the path must still name the same file, or the lines are written again. `mv` takes no lock, so lines may also come between the end of
its copy and the deletion. The ingest therefore remembers the lines of the last 5 seconds, and writes them again when the file has left its folder.

**Cost.** Those lines may be in both files, and come back after a deletion. An ingest that [ends meanwhile](kafka-dead-letters-at-the-end.md) waits for them.

**Tests.** `KafkaRecordsIT.deadLettersThatAreMovedJustBeforeAWriteLoseNothing`, and `DeadLettersTest`.
