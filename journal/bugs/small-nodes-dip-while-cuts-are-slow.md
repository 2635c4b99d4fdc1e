# Small nodes fall behind their feed for seconds while cuts are slow

**Found by** a review of the changed tests. `NewLayersTest` took the feed's rate over 3 s, and that window was widened twice after it failed.

**How it shows.** Sixteen simulated small nodes, with links of 60 ms, are offered 80,000 rows a second. From second 8 to 11 they acknowledged 37,800 to 91,633 a second on six further seeds, and under the old limit of 75,000 on five.
Over 12 s they took 78,550 to 107,750, so the wider test fails on one of those seeds too. No real nodes were tried.

**Cause.** Not traced. [The dip in the tenth second](../the-voucher.md#tests-that-had-to-change) was seen before.

**Open.** No fix was tried, since it costs only time.

**Test.** `NewLayersTest.andKeepUpWithItFromTheEighthSecondOn` has the old window and limit, and is expected to fail.
