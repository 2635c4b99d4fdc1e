# A machine that was frozen answered for an old `now`

**Found by** an independent test of acknowledgement and freshness.

**How it showed.** After a freeze of 15 s, `from=now-10s` got 200 without the newest readings, for up to a second.

**Cause.** The cluster's time is kept as a distance from the monotonic clock, which had stood still too. No timer on that machine can tell, and the query's own round carried no time.

**Fix.** Each reply of a round carries its sender's time (`TimedCut`), and a relay passes on what it was told. A node that is over 2 s behind that has no `now`, forgets the offsets that it had heard, and asks again.
A query reads `now` before its round, so it confirms it afterwards, and gets 503 if the node has turned out to be behind meanwhile. Watches and exports do too.
An independent test of this fix found that writes did not: after a freeze of over a day, good rows were refused or skipped as early. A write with any bad row now confirms the time too.

| option | why not |
| --- | --- |
| a time limit on the agreed offset | it would be counted by the clock that stood still |
| a round of its own for the time | twice the messages for most queries |
| the time in the ledger's entries | an idle ledger has none |

**Cost.** Ten bytes for each reply of a round. It needs feature level 2, so the bug stays until all nodes run 0.5.1. Queries that are under way when most clocks jump ahead get 503.

**Tests.** `WrongClockTest.aMachineThatWasFrozenAnswersForNoOldNow`, also with relays, and `FrozenNowTest` for each endpoint. Three tests that hold back or change a round's replies now know the new message too.
