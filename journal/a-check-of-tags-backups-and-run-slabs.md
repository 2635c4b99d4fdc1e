# A check of tags, backups and the slabs of runs

The commits from 12879983 to 1037ff97 changed many tests, and much code on which answers rest. This check was made apart from that work. Its verdicts are model-labelled.

## The changed tests

Every changed test, script, planted bug and oracle was read. Where the change was in doubt, the old form was run against the new server. No cost of the simulation was lowered.

| test | verdict |
| --- | --- |
| `theLoadIsHeldTenSecondsAfterTwoFloods` | **Weakened.** Its ten seconds began only after the retries. With the old timing, 4,037 live writes failed, at p99 17 s. The old form is back, as a known issue |
| three cases of `LoadShedderTest` | **Weakened:** one was given 1.6 s for 1, one was inverted and one deleted. All three old forms failed. They are back, as known issues |
| `FeedPaceTest`, now `WriteBudgetTest` | **A little weaker.** Its limits are the same, but it now tells the nodes what the feed costs, so it no longer covers measuring that. Without this, one of its two cases fails |
| `aNodeThatGetsItsNameBackKeepsATilesSecondCopy` | **Unchanged, but idle:** seed 39 passes with the fix undone. Of seeds 1 to 580 only 328 then fails, and it passes with the fix. The test now runs both. A directed test would last longer |
| `HugeRegionsTest` | As strict. The old form fails its last assertion, and the new one makes the same four with a gateway that still lacks the tile |
| `KeeperTest` | It passes over large reads, and asserts more of the homes. The old form passed too |
| `SlowExportsTest`, `large-gzip-writes-starve-each-other`, `BruteForce` | Stricter |
| `SlowCopyTest`, `HealingTest`, `RestartedReadsTest`, `HardwareTest`, `ShortMemoryTest`, `LayerDrawingTest`, the oracle of exports | As strict, by reading |
| a case of `PairTest`, half of one of `StoreTest`, an assertion of `SchedulerTest` | Deleted with the code that they tested |
| the others | They only follow new names and signatures, or gain cases |

Of 22 planted bugs that were changed, new or in moved code, 21 were caught. `count-a-share-twice` no longer compiled. It was mended, and is caught too.

Six rows left the known issues. Their three tests pass unmarked and their three scripts held, in one run each. `smallNodesTakeNewTilesUnnoticed` passes unmarked too.

**A seed that passes proves a fix only if it fails without it.** Any change of timing can idle a seed, so undo the fix once before removing a mark.

## The code

Reading found no loss and no wrong or stale answer in: shared rounds, the hand-over of totals to the gateway, slabs of runs, the filter of a slab's sensors, head files, the manifest's origin,
packed tiles, snapshots off the loop, copies with steps in flight, the retry rule, the keys of caches, and scans since a cut. The writer and reader of a slab file's sensors were tested, but not read.

No test had the store's new parts meet a rising horizon, so `RisingHorizonTest` was written. 844 seeds passed, with 14,910 slabs of runs, 2,856 joins and trims, and 5.4 million repeated rows.
With the filter of sensors wrongly trusted for unsaved bins, all of 30 seeds failed. `TagsUnderFaultsTest` noticed when a piece of a large tagged cut was left out.

## Two faults in backups

After a cluster had gone back to older folders, the next backup was rightly full, and said that the older readings stay. But the manifest still took the old series for this cluster's own. On one real node:

- A dataset that was made after those folders counted as deleted. It left the manifest in spite of `--keep`, so its only copy would have gone after seven backups.
- Old objects were read by the new declaration of tags. A truck was restored as a bus.

The existing test had one dataset with no tags, which was there before the fork. Both faults were still there at 8f1d3d8f.
