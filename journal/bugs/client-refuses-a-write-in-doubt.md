# The Java client threw a 4xx for a write that may have been stored

**Found by** reading, in an independent test of the clients, and then shown with stub nodes.

**How it showed.** One attempt got 503, and the last 429. The call threw 429, which says that nothing was stored.

**Cause.** It threw the last attempt's failure, whatever had become of the others.

**Fix.** If any attempt may count, a write that ends on a passing 4xx, such as 429, fails with status 0, and the refusal as its cause. It is still transient.

**A lasting refusal,** such as 400, 403 or 413, kept its status at first, since status 0 would tell programs to try again, and the batching writer and the Kafka ingest act on 413 and 403.
It now has status 0 too. `lastStatus()` gives the refusal, and `isTransient()` follows that (`aWriteThatMayBeStoredDoesNotFailWith403`).

**Test.** `GridfoldTest.aWriteThatAnEarlierAttemptMayHaveStoredDoesNotFailWith429`. The client threw 429 without the fix.
