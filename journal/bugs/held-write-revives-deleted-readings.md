# A write that TCP delivered late revived a dataset

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** After a partition a deleted dataset was back, with no retention.

**Cause.** A write with no admin cut counted as sent when it arrived.

**Fix.** Each connection notes the admin cut when it opens, and at each reply that no request waits behind. A change with no header gets 503 if its dataset was deleted or its horizon fell since.

**Cost.** One 503 on each kept connection after such a command.

**What is left.** A proxy that holds a request and picks a connection later gives the same bytes at the same time as a new write.

**Test.** `AdminCommandsTest.whatComesByAConnectionFromBeforeADeletionDoesNotUndoIt` and `AdminCutHeaderTest`. The script holds.
