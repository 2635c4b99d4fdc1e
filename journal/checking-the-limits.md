# Checking the limits and the changed tests of 0.5.0

This is an independent check, made by a model that wrote none of the code. It read the tests' changes since 0.4.1 and the new safety code. **Ran** marks what it tried. The rest was judged by reading.

## The limits

| limit | verdict |
| --- | --- |
| A: old disks across a reboot | Holds. The two histories leave equal bytes, and one unnoticed disk of two is enough, since a power cut with one empty disk must heal. Two tests assert the stale answer. The guarantees now also say that [for a moment](chained-cuts.md#what-is-left) answers may mix forks |
| A: a founder that is restored with its old options | Holds. Nothing on it names another node. The test asserts that it stops once it is called |
| A: a replaced process in a pair | Holds. The sentence is new, but 0.4.1 was no stronger: the added `onlyInAPairDoesAReplacedProcessCountAsAnOldDisk` gives the same stale answer in both releases, and three members refuse in both (**ran**) |
| B: a reboot while a member is away | Holds. Each of the two histories has a test |
| B: most members reboot while all others are away | Holds, as a choice of waiting over limit A. The old test cut the power, and that case still waits. Its name now passes on restarts, and another test asserts the wait |
| C: clocks with no majority | Holds, and is tested with the clock wrong in each direction. The guarantees still had the old behaviour, which was mended |
| D: a deletion that was held up | Holds. The old test passes with and without the header. The guarantees say that one which nothing has overtaken may still run |
| forks that 0.4.0 began | Holds, and a test takes the upgrade's step. But if one fork deleted a dataset, `recover` on both drops the other's too, and exits with 0 (**ran**). Each fork by itself is saved whole |
| a western offset or a night shift | Holds: the same bytes. Wider than the old issue, since 300 such rows loaded in 0.4.1, but any count of rows has both meanings |
| a note or two rows | Holds. Also wider than the old issue. The changelog has the step for both |
| further cells or a second row | Holds. The test asserts the refusal and the option |
| a comment or a cut row | Holds, and is tested likewise |
| a short part of an export | Holds for plain CSV. The test cuts the gzipped one at every byte |
| a part before another export | Holds, and is tested likewise |

Every other row that left the known issues has its test, with no mark. `bad-log-on-full-disk-ends-member` is a script that CI does not run, and this check did not either.

Two things are weaker than in 0.4.1. An old disk whose files are [set aside](stamped-folders.md) needs an operator if the new copies do not fit beside them, though the guarantees promise healing without one.
And two ways of moving all nodes, which the spare seeds served, now wait for a seed. The known issues have both.

## The changed tests

| tests | verdict |
| --- | --- |
| a crash became a reboot, in the tests of old disks, pairs and roll calls | As strict: that is what a crash used to be |
| tests that still crash | With every crash made a reboot, only tests of the voucher and the steps drill failed, in the 72 classes that ended in time (**ran**) |
| `NamesakeTest`, `CopiedFolderTest`, `MovedMembersTest`, `TwoFullDisksTest` | Had become easier with no edit. The twins' wrong clocks no longer reached a start's number. They now reboot, and pass (**ran**) |
| the storms, the simulation and `chaos` draw a crash or a reboot | Right, though each seed now has half as many hidden old disks |
| the steps drill: three more blows, and a drain that is repeated | Stricter |
| deletions and retentions name their cut in the simulation | As strict. The planted bugs of the admin commands are all caught (**ran**) |
| the same in `chaos` | Had become weaker: 1 deletion of 5 ran, and 13 retentions of 18 (**ran**). One that gets 409 is now sent again |
| `SlowCopyTest` | Stricter: one copy, a bound on its bytes, and three slow peers |
| a ready pair's sound copy, now `MayStopTest` and `PairTest` | As strict, under the new meaning of `/readyz`. The same damage, and the third copy is taken too |
| `LooksWellTest`, the member whose disk was full | The old one had become wrong. The same assertions |
| `smallNodesOpenStreamsEnoughForTheirFeedWhileCutsAreSlow` | Its window and limit changed after it failed. It still catches the bug that it was written for, at 57,950 rows a second against 80,000 (**ran**) |
| `aHealedClusterHasThreeCopiesAfterAClone` lost its mark | The bug is still listed, with a staged test |
| the histories' tests, now `TwoForksTest` and `StampsTest` | Their code is gone. Sums show more than the old counts did. But two planted bugs escaped them: `take-any-entry` and `count-a-cut-of-another-fork` (**ran**) |
| a founder with followers, now `GrowthTest` | As strict. `norDoesAFounderWhileTheNodeThatKnowsBetterIsAway` must refuse and then heal, with and without a reboot |
| `MovedOutsidersTest` | **Weaker** on purpose, as above |
| tests of older peers, and of going back a release | Their code is gone |
| lists of files that leave out stamps and notes | Harmless |
| `HarmedFilesTest` | Unchanged there, but it no longer caught `take-damage-for-a-torn-tail`. `LoneLogTest` flips every bit, and does (**ran**) |
| a call may take 30 s on limited cores | Only the new scenarios have those |
| the parser's tests that now give an option | Judged from their list alone: each follows a stated rule. The seven closed issues are now tested at the parser, and not over HTTP |

Of the 97 planted bugs of the ledger, the voucher, identity, forks and admin commands, all but those three were caught. The store's refitted ones were not checked.

## Faults found

| fault, each shown on real nodes | outcome |
| --- | --- |
| A founder's folder was copied, and the copy grew. The first then started with seeds, but trusted its voucher, asked nobody, and acknowledged a write that was lost | With the fix, it waits for its seeds and then catches up (**ran**) |
| One start on an empty folder erased the voucher, so a lone node then served an old folder with no reboot | Fixed (**ran**) |
| Parquet sensors in a column of doubles merged above 2^53, or differed from their CSV's | Refused now (**ran**) |
| A Parquet export with the sensor `1.2E3` did not import | Fixed (**ran**) |
| The unit `W` beside the flag `N` passes for hemispheres, so a row that 0.4.1 loaded is refused. With wind directions only some rows are, and a dry run may pass | Open. The message names `hemispheres=none` |

Reading found nothing in the joint step, the roll call, `--may-stop`, the clocks or the 428.

A backup of 0.4.1, and its exports of 68 readings in five forms, came back whole with 34 odd sensors. Exports of ten such readings were refused with the option to give, as the reference says.
Among about 65 small inputs sent to both releases, none was misread. 98,960 random Parquet rows equalled their CSV, and five flipped bits in an export were all refused.

The one run of `chaos` failed `queries-go-on`: 5 of 3,280 queries were refused as overloaded, with three nodes and their load on three cores of a busy machine. Every answer was exact. It was not repeated.
