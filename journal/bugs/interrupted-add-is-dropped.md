# An interrupted `add` was sent or dropped by chance

**Found by** an independent test of the tools.

**How it showed.** An `add` that was interrupted beside another thread's flush lost its reading. With no flush, it was sent.

**Cause.** `add` waits once before it queues the reading and once after, and both waits threw alike.

**Fix.** It queues the reading also when the first wait is interrupted. If the writer has been closed meanwhile, it says that instead.

**Cost.** None.

**Test.** `BatchWriterTest.anAddThatIsInterruptedBesideAFlushIsStillSent`.
