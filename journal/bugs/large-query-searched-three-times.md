# A large query that kept all nodes busy was searched three times, and failed

**Found by** the `huge-query` drill of `bench` ([ten thousand windows](../system-speed.md#ten-thousand-windows)), and traced in the simulation.

**How it showed.** Beside 10,000 queries a second, 9 of 10 series of thousands of windows failed.

**Cause.** After a third of its time, each unanswered share was asked of a second replica, and later of the third. Those were still at their own shares
of the same read, and took them in the same order. So all went at a half and then a third of their speed, and missed a deadline that they would have met.

**Fix.** A late share of a large read goes only to a replica that has none of that read left, as soon as there is one. Meanwhile its own replica is reminded,
in case a message was lost. Shares of a replica that is silent, full or behind go anywhere, as before.

**Cost.** If one node hangs and the others need over a third of the time for their own shares, the first to end takes all of that node's. They used to be divided, and sooner.

**Not done.** Putting the retry off while a replica shows progress: a node searches its few shares at once, so they all end together.
A replica whose small replies take over 3 ms more than the best is still left out of a large read, however long that is.

**Test.** `LongSearchTest.aLargeQueryThatKeepsAllNodesBusyIsNotSearchedTwice` fails at 3 s without the fix.
`nodesThatHaveEndedTheirPartsTakeOverFromOneThatIsStuck` guards what the retry was for.
