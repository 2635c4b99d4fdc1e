# Checking the changed tests of 0.5.1

An independent check read each edit from 2af1019c to 84c64a20 that changes or removes a line of a test, fixture, checker or planted bug. It asked whether the old one was wrong, and whether the new one is as strict.
Verdicts are by reading, unless a run is named. The counts of seeds are of f44c6f35.

## A find: two ready nodes, and one sound copy

[The fix of `/readyz`](bugs/ready-beside-the-last-sound-copy.md) claimed that two ready nodes both have sound copies. That is false, and its test restarts the pair in one order only.
If the damaged node starts first, it stays ready even after it has found its damage, until its next poll shows that the other has finished. The other is ready by then.
Emptying the sound one at that moment lost the tile on 4 simulated seeds of 10. The moment lasted 3 ms on the one that was timed. A script that looks only at the first node lost the tile on all 10.

It is open, and no fix was tried. A node that knows of its damage should never be the ready one. The later start should also wait until the earlier has stepped back, at the cost of a moment with neither ready.

## Tests that had become looser

| test | was the old one wrong? | verdict |
| --- | --- | --- |
| `CollapsesTest.smallNodesTakeNewTilesUnnoticed` | No. It asserted the promise, on a lucky seed | A failing fault test was marked, with no fix tried. Its stand-in took 2 seeds of 6, so it would more often pass than fail with 70% of all seeds broken. **Now** 4 of 10. Seeds 1 and 6 fail, the latter with 1,215 failed queries, which the README did not mention |
| `WriteCreditTest.itDoesIfNoCheckpointKeepsTheDiskToItself` | No, likewise | Marked with no fix tried. 19 seeds of 99 fail, with up to 248 writes in doubt; [17 are recorded](bugs/two-tests-passed-by-their-seed.md) for 0.5.0. The stand-in allows 7 of 16, of which 4 fail. **Left**, since a lower bound would fail by chance. Neither stand-in bounds how badly a seed fails |
| `AdminCommandsTest.soDoesADeletionJustAfterAStall` | It asserted availability that the fix gave up | The new one sends another header and allows a resend, so no plain deletion was tried after these stalls. **Now** `andAPlainOneSixSecondsAfterIt` does that |
| `PairTest`, the restarted pair | Yes, it asked for the bug | The limit of 5 s had come to hold for one node only. **Now** both must have served by then |
| `BackupRunTest` | No. Its interface changed | Its operator agreed to every question in every test. **Now** any question fails, but the one that is due |
| `RepositoryIT`, damaged objects | Yes, a backup now mends them | A full backup came before the restore, so what had been mended was never compared. **Now** it is. A needless `--region` had also taken the default out of the test, and is gone |
| the map's test of a revised past | No. It deleted a dataset and wrote to it again, as any plain client may | The product now gives that write a 503 on a kept connection, and the test was given a header to avoid it. It checks the map as before, so it is **left**. But a program for 0.5.0 that does not retry breaks in the same way |
| the trial of an export behind nginx | It could not judge a refusal | It now holds on 426, which is sound. But it then kills no node, also in its cases of the command, so only `WholeDownloadTest` shows that the command notices a cut |

## Tests that are as strict

| test | verdict |
| --- | --- |
| `LittleRoomTest` | The old one was wrong: its disk gained room, so the tile did fit. The new one keeps the time and the assertion |
| `FeedFuzzTest` | Only the measurement's name changed. The old input was legal in 0.5.0: `m speed=` beside `m value=` is now refused, which is a cost of the fix |
| `FairnessTest` | The list of datasets now has a lease, so another reply of that size stands in, with the same assertion. The added wait removes a race. The new 413 is past the limits: a real node of 512m listed 1,000 datasets with 127 long names each |
| `SalvageTest` | The filter starts later, to let a new entry pass. `may never have counted` still proves that the command was written and not committed |
| `SlowExportsTest` | Three workloads changed. The old ones expected spills that freed nothing. Rows and spills are counted as exactly, and the old workload now asserts no spill |
| `Holder`, the auditor | It verifies the same files. With its larger cache it no longer shows that the node's own memory could open them, and it relies on a closed store staying readable |
| `OutOfStepTest`, `SlowRoundsTest`, `TwoForksTest` | Their faults had to learn `TimedCut`. No other test matches on `TellCut` |
| `FailingNodeTest`, `MendedFolderTest`, `FoundingTest` | They lost their marks, and are stricter |
| `World`, `SimLoop`, `Cost` | A read that throws still fails the run. The new cost has the price 0, so no test of load sees it |
| four planted bugs | Each plants the same fault in the changed code, and each was caught in a run |
| the rest | New signatures, moved helpers and added cases. `stored-fields.txt` only gains lines |

## The arguments that no fix is possible

They are in [old disks](bugs/old-disks-looked-at-again.md), [room and recovery](bugs/limits-of-room-and-recovery.md) and [the moved partition](bugs/moved-compacted-partition-is-called-lost.md). No fix below was built.

| limit | verdict |
| --- | --- |
| Most disks go back across a reboot | It holds if whole machines go back. It does not if only the data's volume does: a second voucher on another disk would show that. [That mark was rejected](the-voucher.md) as a replacement for the voucher, not as an addition to it. So "no program can lift" it says too much |
| A node that knows better returns | It holds for the lost writes. The mixed answers are an open bug: the entry names a fix that was not tried, and no test is expected to fail for it |
| `bootstrap` on lost or unmounted disks | **It does not hold**, unless whole machines are lost. Without a reboot the voucher names the old cluster, and after one a mark on another disk could. The objection is that a start-up script would carry the override. But the manual forbids such scripts, and an override that must name the old cluster's id cannot be written ahead |
| A second process in a pair, and the other member emptied | It holds only if a pair with an emptied disk must heal with no operator, and a second process may take a name in a pair unasked. Both are choices of availability over a right answer. Asking the operator at either point is a fix |
| `recover` without the ledger or the tile | It holds: the first tags cannot be known. Where the chunks show two sets of tags for a reading, `recover` could still name it, or save null in place of a guess |
| A compacted partition that only moved | It holds for a stopped ingest, and errs on the safe side. One that runs throughout could ask for the epoch's end before the move, which would only narrow it |

## Open bugs that had no test

| bug | test | control |
| --- | --- | --- |
| a restarted pair's readiness | `MayStopTest.whenOneOfARestartedPairIsReadyTheOthersDiskMayGo`, `orWhenBothAreThoughTheDamagedOneStartedFirst` | it held when the disk was emptied 30 s later |
| a tiny or sorted export loses its tags | `tiny-or-sorted-export-loses-tags` | held |
| a misspelt tag is stored as null | `misspelt-tag-is-stored-as-null`. For `columns=` a fix is plain: a blank already skips a column, so an unknown name could be refused | held |
| a large repository's damage | `BackupFaultsTest.oneBackupFindsAllDamageInALargeRepository`, with the share scaled down. No real repository of that size was made | none |
| the Java client trusts the framing | `WholeDownloadTest.theJavaClientThrows`, behind a made-up proxy | the command notices the same cut |

Two later changes were checked apart. `AdminCutIT` sends a request again only after the documented 503 of a node that stood still, and is as strict. A loosening of `TaggedExportTest` was [undone](bugs/own-tagged-csv-is-called-broken.md).
