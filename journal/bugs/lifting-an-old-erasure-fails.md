# The lifting of an old erasure ran, and got 404

**Found by** an independent test of the changes to erasing and recovery.

**How it showed.** Erasures of 31 days were lifted through nodes that did not lead. Up to one in three got 404, though writes then stored its matches. So did any repeat.

**Cause.** The 30 days counted from `done`, so the next entry forgot the erasure. A node that took both entries at once never saw it lifted, and nor did any backup.

**Fix.** A lifting [starts the 30 days again](../erasures-in-doubt.md#a-late-lifting).

**Cost.** The erasures that shared its pass are remembered as long.

**Test.** `ErasuresTest.anErasureIsRememberedForAMonthAfterItsLifting`.
