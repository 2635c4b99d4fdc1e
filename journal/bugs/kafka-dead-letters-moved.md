# Dead letters could be written to a file that had just been deleted

**Found by** reading the ingest.

**How it showed.** A move to another file system is a copy and a deletion. Lines written through a handle that was opened before
it were lost, and their offsets committed.

**Cause.** Nothing checked that the path still named the file.

**Fix.** After the sync the path must still name the same file, or the lines are written again. Lines written between the end of
the copy and the deletion cannot be saved by any writer, since `mv` takes no lock. So the manual says to rename the file first.

**Cost.** A rename during a write may put those lines in both files.

**Tests.** `KafkaRecordsIT.deadLettersThatAreMovedJustBeforeAWriteLoseNothing`.
