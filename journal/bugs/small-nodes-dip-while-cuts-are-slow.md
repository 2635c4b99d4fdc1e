# Small nodes fall behind their feed for seconds while cuts are slow

**Found by** a review of the changed tests. `NewLayersTest` took the feed's rate over 3 s, and that window was widened twice after it failed.

**How it shows.** Sixteen simulated small nodes, with links of 60 ms, are offered 80,000 rows a second. From second 8 to 11 they acknowledged 37,800 to 91,633 a second on six further seeds, and under the old limit of 75,000 on five.
Over 12 s they took 78,550 to 107,750, so the wider test fails on one of those seeds too. No real nodes were tried.

**Cause.** Two seeds were traced by the second. The feed begins on three or four streams and needs eleven seconds or more to reach all sixteen, so the first seconds are an overload.
The gateways then swing, with a period of five or six seconds. They send about 1,000 batches a second, the writers give up hundreds, and the gateways fall to 44 to 157 a second for two seconds, in which the writers' queues empty.
The dip is the second such trough. `AdmittedWrites` has no limit until a writer says that the flow is overloaded, and then one that slow acknowledgements shrink, which would explain it.

**Open.** No fix was tried, since it costs only time.

**Test.** `NewLayersTest.andKeepUpWithItFromTheEighthSecondOn` has the old window and limit, and is expected to fail.
