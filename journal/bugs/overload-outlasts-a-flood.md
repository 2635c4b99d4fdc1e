# A flood's retries starve the queries, or else last long

**Open. The fix below (386f061c) was undone:** together with later changes it kept the retries going for 68 s, where `theLoadIsHeldTenSecondsAfterTwoFloodsAreStored` allows 60. The tables are from the simulation, with seed 1 unless several are given.

**Found by** four cases of `CollapsesTest`. With [a late feed after a flood](outage-after-a-flood.md), 7,944 queries were refused, at a p99 of 2.8 s.

**Cause.** The feed's share counted applying and folding. Rows that are sent again over 16 s late are built and not folded. So the feed read as a fifth of the cores while they were full and queries waited 100 ms at each step,
and it was not slowed. Once queries were refused, it no longer gave way at all.

**Fix.** An overloaded flow's share counts the builds too, up to as much again. No other flow is slowed by them, and nor is one that takes under an eighth of the cores.

## What was tried

A **stall** pauses all nodes for 8 s at half of both limits, which is like four times the usual load. That scenario is not among the tests.

| for an overloaded flow | p99 in a flood, ms | amid retries and a late feed: refused; p99 | seconds of retries after two floods, for 60 at most | failed attempts to write after a stall |
| --- | --- | --- | --- | --- |
| before: most replicas ask, at 30 ms and a quarter of the cores | 389 | 7,944; 2,824 | 37 | 5,129 |
| any one replica may ask | 209 | 16,961; 3,175 | 44 | |
| any one, at a fifth | 211 | none; 861 | 57 | 11,619 |
| any one, at 20 ms and a sixth | 144, 225, 148 | none; 156, 232, 264 | **67** | |
| any one, at 10 ms and a sixth | 122 | none; 266, and the late feed is too slow | | |
| most, at a sixth | | none; 604 | 56 | |
| most, at a sixth once the wait is 80 ms | | none; 727, 693 | 43 | 15,146, and **not level after 50 s** |
| client loops at the feed's priority | 253 | none; 1,564 | | |
| all builds count, for any flow | | none; 620 | 47, 42 | 6,636 |
| **the fix:** builds count, within bounds | 372 | none; 469, 1,051, 564 | under 60 | 6,274 |

**Cost.** The retries take some 5 to 10 s longer. In a lasting overload the feed gets less than half as far, as the last table shows.

## What is left

| test | why |
| --- | --- |
| `theLoadIsHeldTenSecondsAfterTwoFloods` | It needs 2.4 million rows a second from nodes that hold 1.6 beside their queries. It passes if live writes are never slowed, but 17,529 queries are then refused before the phase that it counts. With the fix, 4,910 attempts to write fail in place of 3,906 |
| `queriesStayQuickInAFloodOfRows`, `aLateFeedAfterAFloodCostsNoQuery` | The fourth row passes both, but fails the test of stored floods. Each rule that is kinder to queries keeps a feed behind for longer, where its rows cost more. Cheaper late rows would help both sides |
| `aFeedIsHeldOnceItOutgrowsTheMemory` | It waits for the disk. The fourth row refused no query in place of 2,895, but had a p99 of 1,122 ms and 4,557 failed attempts to write |

The [lasting collapses at four times the load](../getting-into-four-times-the-load.md#three-runs-of-a3720bc6-not-held) also waited for the disk, and have [a test of their own](four-times-the-load-collapses.md). Their runs, with 18 minutes stored, have not been repeated without the made-up searches.

**A short form collapses on real nodes, with memory to spare.** Three cold nodes of two cores got `bench --memory=6g --scale=2 --preload=0s --warm-up=60s --seed=7`. Nearly every query was missed, most with no reply and not 429, and so they were on 915fcda0.
Alternating runs on a quiet machine, with `--warm-up=45s --duration=20s`, show that **the fixes move this collapse from the queries to the feed.** Neither build holds the load, and the generator was late in every run.
One more run of each gave no figures in time. The builds also differ by [the fix for stopped folding](stopped-folding-stops-the-feed.md), and which fix does this is not traced. [It is still so after the undoing](../what-the-fixes-of-0.5.1-cost.md#in-overload), which leaves the fix for stopped folding as the suspect.

| | queries answered, of 4,000 a second | rows stored, of 800,000 a second | attempts to write refused |
| --- | --- | --- | --- |
| before (915fcda0) | 116; 104 | 930,000; 810,000 | 43,932; 48,746 |
| after (1dd4bbdc) | 2,510; 3,940 | 333,000; 385,000 | 96,551; 91,280 |

Cold nodes of four cores got the usual load beside those runs. After the warm-up both builds held it, with no answer wrong or over 200 ms.
During it, 4,330 and 181 attempts to write were refused before the fixes, and 12,465, 175 and 54 after them. The first of those three also missed 750 queries.

**Tests.** The four cases above are expected to fail.
