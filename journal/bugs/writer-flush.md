# A shared writer's flush returned though its thread's reading was refused

**Found by** an independent test of the Java client.

**How it showed.** One thread added a bad reading and another a good one, and both flushed. In 35 of 50 rounds the second
got the exception, and the first returned as if its reading were stored. Separately, a listener that threw a checked
exception, as one in Kotlin or Scala may, made `flush` and `close` wait for ever.

**Cause.** `Rejections` kept one list for the writer, and the first flush to wake took it. The sending thread caught only
unchecked exceptions, so after a checked one its batch never ended.

**Fix.** Each reading carries the account of the thread that added it, and a reading that the listener mends inherits
it. A rejection goes to the next flush, as before, to every flush that waits beside that one, and to the next flush of the
thread that added the reading. The listener's checked exceptions count like its others. Anything else that a sending thread meets, such as a
checked exception of `onRetry`, fails the writer.

**Not chosen.** Telling only the adding thread would leave a program with one flushing thread in the dark. Telling every
thread once would make each new thread's first flush throw for all that ever went wrong.

**Cost.** One small object and two thread-local reads for each `add`. One rejection may be reported to several threads.

**Tests.** In `BatchWriterTest`: `aThreadLearnsOfItsRejectedReadingThoughAnotherFlushedFirst`,
`everyFlushThatWaitedForARejectedReadingThrows`, `aMendedReadingBelongsToTheThreadThatAddedTheBadOne` and the two on checked exceptions.
