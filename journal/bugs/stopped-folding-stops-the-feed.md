# Stopped folding stopped the feed

**Found by** [the `backlog` drill](../one-wait-and-one-budget.md#real-processes): with 784,000 rows unfolded, writes stalled for 1.5 s and 36 were refused.

**Cause.** A replica gave no credit back at one unfolded row for each 768 bytes of the tails' share, and stopped applying at twice that. A row takes about 58 bytes, so the share was nearly empty.
The limit dated from when such rows could only be scanned, and old versions were in no account.

**Fix.** Only memory holds live writes back. The number of unfolded rows still holds back late writes and history. Once the rows take half of the share, a checkpoint folds and saves them, as it always did, even in the drill.
Two things went wrong with the first form of the fix:

- The old limit had also bounded what went in between two measurements of memory. Without it `LargeWritesTest` had 1.6 times the share, so that part stays.
- A backlog gave folding all of the cores when it went on. It now gets half while queries wait, or as large a part as the rows have of their memory.

These are single runs of `bench --drill=backlog` under the full load, on nodes of three, three and two cores. No query was missed, and none of 132 checked answers in each was wrong.

| nodes | rows unfolded at the end | worst query, ms | worst acknowledgement | under 200 ms after |
| --- | --- | --- | --- | --- |
| `8g`; the first form | 2.4 million, as checkpoints took the others | 393 | 248 | 0.5 s |
| `13g`, `memory-bytes=5g`, `checkpoint=1h`; the first form | 12.4 million | 2,060 | 2,030, and one write was sent again | 2.7 |
| the same, with half of the cores for folding | 13.1 million | 713 | 371 | 3.7, for a target of 3 on four cores |

The slow requests of the last two came when folding went on. Until then the queries' p99 was mostly under 60 ms in the second. None of the three had the bound between measurements.

**Open.** The whole script then ran once with the final code, on three cores a node and one for the generator, which was late. With 13 million rows unfolded nothing was refused or wrong, and the worst query took 238 ms.
But one over 200 ms came 11.9 s after folding went on, and the worst acknowledgement took 1.5 s. So the target of 3 s is not shown, and `slow-after-merge-lag`, which has that half, stays a known issue until it holds on its 20 cores.

**Cost.** While folding lags, searches take two or three times as long. The tails can fill their share with unfolded rows, as they could with late ones.

**Tests.** Both cases of `StoppedFoldingTest` had most of their writes refused without the fix. `stopped-folding-stops-the-feed` is the drill with default thresholds.
`merge-lag-refuses-queries` stops the merge workers, which had held once before, and now also stages the 12 million rows, or else makes no trial.
