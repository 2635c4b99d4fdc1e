# Planted bugs

A simulation that passes proves little until it has been seen to fail. Each bug below was a patch, planted by itself and given seeds 1 to 200. They are now in `sim/planted-bugs`, with [many more](counting-copies.md). On commit 2ae1e62, where the same seeds pass unpatched, all eight were caught:

| bug | seeds that failed, of 200 | first check to fail |
| --- | --- | --- |
| acknowledge after one copy | 52 | `P1_SYNCED_TWICE` 52 |
| skip the buffer's fsync | 200 | `P1_SYNCED_TWICE` 200 |
| skip the fresh-cut round | 139 | `CUTS_NEVER_GO_BACK` 76, `P2_READS_SEE_WRITES` 36, `P4_CUT_OFF_REFUSES` 27 |
| trim early: once applied, before it is in files | 23 | `HEALS` 23 |
| apply a slice twice, with repeats kept | 198 | `P3_EXACT` 198 |
| vote after a rollback | 19 | an exception on a node 10, `P2_READS_SEE_WRITES` 3, `CUTS_NEVER_GO_BACK` 3, `P3_EXACT` 2, `ATOMIC_REQUESTS` 1 |
| skip the fsync of segments | 93 | `HEALS` 93 |
| skip the fsync of the ledger | 100 | `HEALS` 57, an exception on a node 40, `P2_READS_SEE_WRITES` 2, `CUTS_NEVER_GO_BACK` 1 |

At 80bb2ce they failed 46, 200, 148, 23, 198, 22, 84 and 111 seeds, in that order.

A ninth came with the seeds that have a crowd: `redraw-around-a-closed-tile` lets the planner redraw the world only until the end of a tile that was closed on its own, which leaves a hole. It escaped the first 400 of those seeds, though half of them divided a tile, because a closed tile was never the busiest. Once the crowd also sent old rows into it, 14 of 400 failed. Of seeds 1 to 3,000, no ordinary one caught it, and 3 of the 150 with a crowd did, with `P2_READS_SEE_WRITES` and `P3_EXACT`.

At f3fadab, `run -200..200` gave each of the nine 411 seeds, half of them with a crowd. The eight above failed 118, 401, 326, 46, 396, 36, 190 and 223, in that order, and the ninth 7.

At e4de410 the same command gave 114, 401, 331, 49, 396, 36, 194 and 215, and the ninth 5.

What this taught:

- **Lost rows show as `HEALS`, not as a wrong answer.** A tile that lacks rows refuses to answer, so trimming early and unsynced segments leave a cluster that never gets ready. Checking answers alone would have missed both.
- **Acknowledging after one copy passes three seeds in four**, even though the check looks at the disks at each acknowledgement: the second copy is usually synced while the cut commits. Waiting for an actual loss would be rarer still, which is why the simulated disks report what each sync makes durable.
- **The first vote patch was a bad one.** It let a member vote before it had heard from the others at all, and 177 of 200 seeds failed with `HEALS`. That proves nothing about rollbacks. The patch now keeps the wait and drops only the refusal to vote in an old term or for a shorter log, and it produces stale and wrong answers.
- The double slice is caught so often because keeping repeats also miscounts the readings that clients repeat. The double slice alone changes nothing, by design.

## Twenty bugs planted blind

Twenty model-written bugs were chosen from the product's source alone, and listed before any test was read or run. Each was then planted by itself on 73e1a85. **The first count was 17 caught of 20,** against an aim of 19. A catch counted only if its test passed unplanted.

| survivor | why it passed | what catches it now |
| --- | --- | --- |
| `a-later-batch-hides-a-failure` | the only failing batch in any test had no other beside it | `BatchWriterTest` holds one batch until another has failed |
| `a-host-may-start-with-localhost` | no test sent a host that only looks like `localhost` | `AccessTest` tries near misses of the host and of the origin |
| `count-a-seat-on-probation` | only `NamesakeTest` failed, and on that commit it failed unplanted too, in 14 seeds of 60, because the audit's floor for cuts was too high | its random seeds, with the floor corrected, and a staged split in which each process of a name has a seat on its side |

The first count includes one weak catch. `count-an-unsettled-copy-at-the-next-sync` passed the test of that very rule, which proposed only one entry, and failed `TurnoverTest` only for lack of progress. The first of those now proposes a second.

Eight of the twenty proved to be in the list already, so the tests had been tried against them: `take-a-reply-to-an-old-round`, `acknowledge-an-unconfirmed-cut`, `two-copies-on-one-machine`, `confirm-a-chunk-on-its-way`, `trim-one-cut-too-far`, `overlap-layers-by-a-millisecond`, `forget-filters-of-unsealed-rows` and `keep-totals-across-a-restart`. Of the twelve that were new to it, nine were caught. Besides the four named above, they are `commit-on-one-stayer`, `found-past-a-silent-seed`, `one-kernel-two-machines`, `a-successor-starts-empty`, `remember-a-slab-across-an-edge`, `chunks-share-a-falling-cut`, `salvage-dropped-chunks` and `ignore-a-zones-name-in-a-repeated-hour`.

Two survivors lay outside the simulation, where only examples guard the code. All twenty are caught now, but that is no second measurement: it would take twenty more.

## Twenty more

Another twenty model-written bugs were listed from the source alone, and planted one at a time on d2997fd. **The first count was 18 caught of 20,** against the same aim of 19. None was replaced.

Five proved to be the very edits of listed bugs: `confirm-a-chunk-on-a-full-disk`, `lose-trimmed-touches-in-a-snapshot`, `found-past-a-silent-seed`, `part-of-a-hand-over-counts` and `newer-map-copy`. Two more had the effect of `a-lost-scan-ends-an-export` and `take-a-short-row`. So seven others were chosen, after reading the list's names but no test. **Four of those seven were caught,** which makes 15 of the 20 that were new.

| survivor | from | why it passed | what catches it now |
| --- | --- | --- | --- |
| `snapshot-hides-a-deletion` | the twenty | no late write met a node that had skipped the deletion in a snapshot | `AdminCommandsTest` stages that |
| `switch-on-one-machine` | the twenty | the audit would have seen it, but no test left a planned tile durable on one machine only | `ThinCopiesTest` loses one machine and starves another |
| `call-a-stored-write-outdated` | the seven | the tests took either refusal, since both begin with the same words | `AdminCommandsTest` loses the writer's reply, and wants the one that leaves the write in doubt |
| `a-start-forgets-its-verdict` | the seven | no test restarted a node until its short ledger had grown long enough | `ShortLedgerTest` goes on for 300 s |
| `keep-an-earlier-answer` | the seven | no test looked at a member whose peer restarted between two answers. By argument, harm takes two faults at once | `NamesakeTest` stages the answers |

The other catches:

| test | edits |
| --- | --- |
| `SimulationTest` | a write that is queued again forgets its earliest cut; the cut after the confirmed one counts as confirmed; a checkpoint claims later cuts; a horizon rises by the middle clock; a command is acknowledged unconfirmed |
| `HarmedFilesTest`, `HealingTest` | a damaged chunk is not fetched again; a machine that is down waives the spread of copies |
| `GuardTest`, `LoneLogTest` | a vote needs only the lowest floor; a sole voter overlooks one lost entry |
| `FoundingTest`, `NamesakeTest` | only a log shows that a node knows a cluster; a process runs on without its name |
| `StoreTest`, `ConcurrencyTest`, `RepairTest` | a large add keeps its own repeats; a fold takes marked tails; a manifest vouches for a lost segment |
| `RoundTripTest` | bytes after a backup's end are ignored |

The first `FoundingTest` catch is weak: it failed on the words of a status, not on a second cluster.

Each survivor passed all of the simulation's tests and the server's package tests. The integration tests were then run without Kafka's and the secrets', and without `ReleaseIT` and `ConfinedNodeIT`, which fail under the planter for any bug. Two failures there were not counted, and ended those runs. `DamagedFolderIT` flipped a last frame that may lawfully have been torn, and `ChaosIT` stalled for 9 s on an overloaded machine. Neither was traced to its bug.
