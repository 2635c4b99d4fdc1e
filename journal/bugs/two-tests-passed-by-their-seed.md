# Two tests of open bugs passed only by their seed

**Found by** the whole test suite, after fixes that changed the timing of simulated clusters.

**How it showed.** `WriteCreditTest.itDoesIfNoCheckpointKeepsTheDiskToItself` left 23 writes in doubt, and `CollapsesTest.smallNodesTakeNewTilesUnnoticed` had a p99 of 465 ms for 200.

**Cause.** Both assert promises that open bugs break on some seeds: slow disks give 503 in place of 429, and new tiles slow many small nodes. Seed 1 had been a lucky one. The fixes made neither more likely:

| seeds that fail | 0.5.0 | 2238f81f |
| --- | --- | --- |
| slow disks, of 1 to 99 | 17 | 14 |
| new tiles, of 1 to 10 | 4 (3, 7, 8 and 10) | 2 (1 and 6) |

**Not fixed.** For the first, cuts of three times the size were tried, as a bound on what [letting them grow with their gap](a-gateway-forgot-that-writers-were-full.md) could gain. Of seeds 1 to 40, 3 still failed in place of 7,
with 518 writes in doubt in place of 394, so it was not kept. No fix of the second was tried.

**Tests.** Each keeps its load, times and limits, and now asserts its promise on seed 1 and many more, so it is expected to fail. Beside each stands one that must pass:
`itDoesSoOnMostSeeds` needs 9 seeds of 16, and `theyDoOnSeveralSeeds` 2 of 6.

**Cost.** Some minutes of one core in CI.
