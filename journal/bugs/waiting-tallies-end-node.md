# Series with sensors ran a node out of heap

**Found by** an independent test of answers and tokens.

**How it showed.** 300 clients asked a node of 1g for `window=10m&step=2s&with=sensors`, and it ran out of heap within 20 s.

**Cause.** A question gave its tallies' room back when its last share came. The answer then waited for a thread in a queue with no bound, and took a lease only once its turn had come.

**Fix.** `http.Tallying` leases the tallies, and the room to add them up, on the thread that completes the answer. With no room the request gets 429 there. The lease ends when they are added up, or at the next turn after the request has ended. Watches and percentiles go the same way.

Holding the question's own sixteenth until the end was the other way. That is 3 MB on such a node, so two ordinary requests would have refused each other.

**Cost.** A request is refused only after its searches. So in the script's flood, on cores that two other trials shared, the node stayed up but answered only 98 of 15,115 requests in 100 s.

**Test.** `TallyingTest.talliesThatWaitCountAgainstTheBudget`.
