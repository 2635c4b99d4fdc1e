# Tests that proved too little

A review of 0.5.0 listed tests that had been loosened, ran only without slabs, or could not fail. Each was restored, given a further case, or is listed below as left.
No restored test showed lost data or a wrong answer. "Other seeds" are runs with a number added to every world's seed.

## Planted bugs

The five that were in doubt were run first, and then 257 others on a7733d99, of which six more escaped. Each row below was then seen caught.
The 41 that need `SimulationTest` were all caught on 238934aa, and so were the two that need `SyncsIT`, later. `answer-outside-the-kept-box` took ten minutes of seeds, so `OutOfStepTest` now stages it.

| planted bug | why it escaped | now |
| --- | --- | --- |
| `ignore-the-notes` | Since five machines have five voters, the late node of `TwoForksTest` had a log, which gave its fork away. On five nodes none was outside the ledger any more | The class runs on four machines too, where the bug gives a wrong sum. A new case leaves only the tiles' note to tell |
| `part-of-a-hand-over-counts` | The crash came after a fixed number of pages, and the buffer was trimmed meanwhile | `ThinCopiesTest` withholds the last pages, crashes once a part is saved, and delays the trim. With and without slabs |
| `a-damaged-locator-stays` | Probably a late segment's new locator merged with the damaged ones, which took them away | A second case lets every segment get its locator first |
| `a-checkpoint-sweeps-a-regrouping` | The test's loop had no end if the store stopped working | It fails instead, and a new case checkpoints once two segments are written aside |
| `count-a-cut-of-another-fork` | It does not | `noRoundCountsACutThatAnotherProcessWrote` forces it |
| `equal-hashes-make-a-repeat` | The test left collisions to chance, and they did not meet in a segment | `CollisionTest` saves readings that were made to collide, one by one |
| `a-tail-ignores-values` | Tails now have a secret hash, so two hashes must collide at once | `RowSetTest` sets the hashes |
| `switch-with-one-copy` | Harmless: `LayerSwitch.lackNoChunk` demands the same majority again, so the first demand is redundant | The bug removes both |
| `take-damage-for-a-torn-tail` | `reach`, or its absence, stopped the node too | `LoneLogTest` has a sound `reach` that ends before the damage |
| `a-start-forgets-its-verdict` | That folder stops each start anew | In `GrowthTest` only a peer shows it, and is then cut off |
| `ignore-the-grown-cluster` | The voters' calls to the founder's address came first | A case replaces the calls with a message of entries, once the founder has begun a fork |

Three bugs were added, and are caught: `doubt-a-checkpoint-that-is-newer-than-its-note`, `a-deaf-leader-keeps-the-lead` and `a-new-tile-waits-behind-copies`.

**On 07ccea4e, 306 of the 308 were run again, and 305 were caught.** The two that need `SyncsIT` were left out.
`trim-on-one-machine` escaped, since a hurried trim had come to wait for the third replica anyway. In a new case of `HeartbeatTrustTest` that replica has lost its copy, and the bug is caught.
So is a further one, `an-earlier-releases-folder-erases-the-served-log`.

## Tests that changed

| test | what was loose | now | run |
| --- | --- | --- | --- |
| `chaos` | It sent no tags | A further dataset gets tags after its first rows, and the others' load is unchanged. Exports, restored backups and the read-back compare tags, queries filter on them, and stored rows are sent again with others | `TagsCheckTest`. Three real runs had no wrong answer, and 139 to 180 filtered ones each |
| `writes-go-on` in `chaos` | **It is looser now.** The first of those runs broke it, with 60 of [the 503s on kept connections](bugs/held-write-revives-deleted-readings.md) in 6.5 s. Two runs without tags had 54 and 59 failed writes, so a series is chance | That 503 is counted apart, if its dataset was deleted or lengthened earlier, and its node takes that very write within 5.5 s. The writer sends it again at once. Independent checks found that two earlier forms let one acknowledgement, or none, excuse any number | `CheckerTest` |
| the steps drill | It had no `DRAIN` or `REPAIR` on five machines. In three more layouts the node that left held no tile, so nothing moved | Five machines get a sixth node, and datasets are added until the node holds a tile | half of those tasks' trials, 1,124 |
| `HorizonAudit` | It excused every fall once wrong clocks had ever been a majority | Only while they are, or were within 30 s, or if the horizon was ahead of the true time. A rise past the true time needs such a majority too | `SimulationTest`, and the tests of retention and clocks |
| `SlowCopyTest` | Seven cases ran only without slabs | Six run both ways, three of them at an eighth of the pace, as the tile is that much smaller. On some seeds so thin a feed keeps no slab. The tight disk has a case that asserts its slabs. Two faults of the test were mended: it counted an offer that was sent twice as a top-up, and it fixed its deadline before the last offer was known | the tight disk on 7 other seeds; the others on 3 to 10 |
| `SlowExportsTest` | Nearly all ran only without slabs | All run both ways | two cases on 8 other seeds |
| `HealingTest`, slow exports | No slabs. The old form was also wrong: it failed on 6 other seeds of 8, as no export need spill after the disk has filled | Both ways, and the disk is full for a second after each seal | 6 other seeds |
| `HealingTest`, the trickle | No writes overlapped | A second case overlaps them, for as many cuts | 8 other seeds |
| `ClosedTilesTest` | One case ran only without slabs | Both ways, at the old pace | 8 other seeds |
| `IdleNodesTest` | The case of three founders was dropped | It is back. Two shared machines then get a voter, and 4 replicas where the others have 7. Placement means that, so only those two may have fewer | 8 other seeds |
| `NamesakeTest`'s saved seeds | They go idle | `StampsTest` stages a checkpoint that is newer than its note | its planted bug; 8 other seeds |
| `DamagedFolderIT` | Its slab might lose no reading | It looks for a page that is needed, and demands a loss | once |
| the scripts' `must` | It retried any 409 or 428 | Only for a deletion or a retention: one 428, and then 409s | `recover-revives-deleted-dataset` |
| `seeds-file-leads-trial-to-live` | The trial need not get ready | It copies all three folders, and must | held |
| `paused-node-stops-no-old-founder` | The founders' counts were not checked | They must be exactly their own fork's, or be refused | held |
| the map's revised past | Its write was given a header | It is a plain write again, on a new connection. A kept one still gets its 503 | once |

## The old forms, run again

Each old form was run on 07ccea4e, with its own seed.

| test | its old form | now |
| --- | --- | --- |
| `FailingNodeTest`, `LargeClusterTest` | passes with no quiet 6 s, and with a look of 1 s at the feed | Restored. They once failed by chance, so a change of timing may fail them |
| `MergeDrillsTest` | passes with 390,000 rows | Restored. Six seeds gave 389,000 to 396,000, which is [the beat's](one-beat.md) cost, so it is near its limit |
| the pair in `WriteCreditTest` | passes with 20 ms | Restored. That rests on the phase of the beat |
| `IncrementTest` | passes with slabs too | Restored |
| `CutsAndTagsTest` | passes without slabs, where its feed had come to fold at each cut. With slabs it fails | The old feed is back as a further case, on five fixed seeds; 120 random ones passed too. The limit with slabs is [an open bug](bugs/increments-repeat-a-heads-rows.md) |
| `HotIndexTest` | fails: amid disorder a search scans 21 to 24% of its rows, for a twentieth | Both old cases are expected to fail. It is the price of [side runs](side-runs.md), and no fix was tried |
| the map's declarations | passes with one `PUT` | Restored. The deletion is no longer sent again after a 429 or 503 either |
| `WriteBudgetTest` | fails one case, with refused queries | **Its world was wrong.** Rows slowed its searches, while the simulated CPU clock stood at 0, so the nodes measured a feed that costs nothing. The same cost now shows on that clock as a tile reads its rows, and the nodes are told nothing. All limits are the old ones. The case fails if `Bundler` does not measure |
| `PairTest` | fails: the two are not ready in 5 s, with minutes of files to read | **It was wrong.** Neither node can know that its files are sound, and [a script that trusts `/readyz` then destroys the last copy](bugs/ready-beside-the-last-sound-copy.md), as `MayStopTest` shows. A new case has the old steps and limit at the usual pace of reading |
| `LoadShedderTest`, 500 clients for 100 s | fails: it sheds from the 61st second | **It was wrong.** It came with 1e21ffd3, which deleted three older cases that are now back. One of those has 256 such clients, with the same cost and rate and half the wait, and demands shedding after 60 s, give or take 1. A node that met both would refuse the lighter load and take the heavier. The case keeps its load for 59 s |

Two fixes had no test in CI. `WritersTest` now fails if `chaos` repeats a write at a node that is starting, or does not at a ready one.
`EarlierReleasesTrialTest` fails if [the undone fix for a stale voucher](bugs/old-releases-trial-replaces-upgraded-folder.md) returns.
Three open bugs got tests of their own: [a copy's pace](bugs/copy-exceeds-its-pace.md), [its installing](bugs/installed-copy-begins-again.md) and [four times the load](bugs/four-times-the-load-collapses.md).

## Left as they are

| test | why |
| --- | --- |
| `known-issues/run` | It already fails when a fixed bug's script makes no trial |
| three outside scripts that make no trial | `DeafLeaderTest` and `NewTilesTest` cover two of their bugs, as the new planted bugs show. The map's test above covers the third: it fails if the chart asks for its past only once |
| `NewLayersTest` | Its old window is back as [a known issue](bugs/small-nodes-dip-while-cuts-are-slow.md). The wider one failed on 1 other seed of 6, so a change of timing may fail it |
| `DistantMachineTest` | It passed on 6 other seeds |
| [the race in `Link.prefer`](bugs/a-link-named-a-process-that-it-had-left.md) | No test forces it yet. A connection must open between a call and the task that it queues |
| `HarmedFilesTest` | `LoneLogTest` flips every bit |
| three scripts of mixed folders that went from three nodes to one | `TwoForksTest.soIsAPartOfAFolder` mixes folders among three and five nodes, but only in the simulation |

**A second defence makes a test idle without failing it,** and so does a change that turns its nodes into another kind. Only running the planted bugs shows that, and CI only compiles them.

## An increment with slabs was small by luck

`IncrementTest` held increments with slabs to three times the added rows, on one seed. Only segments promise that, since a head's rows share the cut of its newest.
The seed began to fail with no change to cuts. On other seeds the build from before failed too:

| seeds with slabs | failed | of those, by hundreds of rows |
| --- | --- | --- |
| before, 65 | 31 | 3 |
| after, 64 | 36 | 6 |

Most miss by a few rows, such as 13 for 4. On the failing seed the new tile took over from a time in the past and was handed nearly all rows, which its head most likely took. Without slabs none of 40 seeds failed, though 7 took over in the past.
No seed missed a row. With slabs the test now requires that on ten seeds, and that the moves add nothing to an increment. The old limit is expected to fail.
