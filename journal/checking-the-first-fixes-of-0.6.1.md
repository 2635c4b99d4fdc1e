# Checking the first fixes of 0.6.1

Each group of fixes was read and tried on real processes by an independent test, which also judged the tests that had been changed. These are their notes. Numbers of bugs are those of the list that 0.6.0's tests made; each find has an entry in [bugs](bugs), or a row in [the known issues](../known-issues/README.md).

**Every group had new faults, and five of six had regressions,** though each fix had its test and its script held. Most were in the cases beside the one that was fixed. Comparing with 0.6.0 on the same input found them soonest.

## Limits, the Java client and CI

**Found.** Three regressions: `erased-rows-stall-the-writer`, `list-write-keeps-live-writes-out` and `one-client-keeps-a-large-grid-out`. Two incomplete fixes: `may-stop-says-yes-twice-amid-a-start` and `large-regions-know-no-tokens`. Each repeated, and its control held. None loses data or answers wrongly.

**Held**
- The scripts of bugs 7, 31 and 61.
- A lone node that went from 8g to 512m, with 1.9 or 3 million ids of 60 bytes: queries by sensor, exports, resends, joins, a retention, dissolving and backup.
- Two nodes of 512m beside one of 8g: an old hour, a refused digest, and an erasure of 999 sensors with a kill. Count and sum were exact.
- The catalog, on three nodes under a flood and pauses: none of 2,343 lists was stale.
- Another token's tallies, exports and grids beside floods, on three nodes.
- Writes to 16 datasets on three nodes, up to 100,000 rows. With 200,000, four tries of four got 503 on busy cores, but no node ended.

**Changed tests.** `ScopeTest`, `GridfoldTest`, `MayStopTest` and `districts.js` are as strict, and the old assertions were wrong by the manual. `AdmittedWritesTest` and `TallyingTest` changed only in form. The limit of 600 s loosens no verdict of a script. The eight load scripts were not in CI before either, and no script was lost in the move.

**CI, by reading.** It can still pass without running something. `regressions/run` counts SKIPPED as passed, and CI prints no log of a step that passes. Without the right to unshare, 13 scripts skip, as before. In a shallow clone the five that need an old release skip too. CI should fail on a skip, or name it. `require_reports` also takes a class whose tests were all skipped.

`many-ids-end-a-smaller-node.py` checks neither that the erasure ends nor the count.

**Leads, not run**
- The map was only read. Its "since" is now the oldest answer of any part, which may be a seldom refreshed one.
- A write token with only a rate no longer gets a restore's exemption from the 24 hours ahead.
- `TallyMemory` knows no tokens.
- A stream's writer still counts a request's earlier shares against its later ones.
- The stopping warning is copied on a timer, and `Secrets` can overwrite it.

## Input

### Found

| script | against 0.6.0 |
| --- | --- |
| csv-that-begins-again-gets-500 | regression, in plain use |
| lacking-tag-holds-a-pipes-array | regression |
| slow-pipe-refuses-a-proven-value | regression, minor |
| lacking-tag-makes-a-list-too-large | regression, minor |
| stray-line-silences-a-pipe-of-snapshots | bug 29, not reached by its fix |

### What held

- About 1,500 generated bodies went to 0.6.0 and the new node, and the exports were compared: all text formats, lists, outer objects, joined fields, tags, hemispheres, gzip. Besides the 500s, only outer objects differed: as the upgrade steps say, and in one more way. An outer key that holds an object or array now competes for its field, so `"Time": {...}` beside `"time"` makes the rows bad.
- Three nodes had three kills and three pauses, under 495 list writes with a shared time and tag, and a pipe with a stray line. Every acknowledged row was there and right, no share was partial, and the pipe stored all 2,585 rows.
- Gzip bodies of 3 to 7 KB with up to 1.5 million bad waiting rows ended no node. One kind also ran at 384m and 1g, and beside a feed.
- Parquet through folders and lists, and folders beside an outer object, matched 0.6.0.

### Changed tests

- `PartedTableTest`: the old assertion was bug 48. The new one is stricter.
- `BodyParserTest`: only the call changed. No test begins a parse again inside FastCSV.

### Leads

- `OuterObject.hold` does not count a row's own fault. For `[]` that is a new string, so by my estimate the heap is 2.3 times the lease. Try it with full caches.
- `CsvInput.readTop` would turn a wrapped `Outgrown` into a 400.
- The outer draft shares `Doubts`, so an unused outer position may set the decimal mark.
- Under `--on-error fail`, a reading outside the area costs a pipe the good rows of its batch.
- Not run: area tokens, Parquet's NaN, UTF-16 files, symbolic links, `Gridfold-Missing`, and the original bugs' scripts.

## Kafka, Avro and Protobuf

All ran on real nodes and a real broker, with a mock registry.

**Nine finds,** each with a control that passes.

| | |
| --- | --- |
| regressions | alias-outranks-a-fields-own-name, junk-ids-throttle-an-avro-ingest, null-values-fail-an-avro-ingest |
| false zeros | wrong-element-is-stored-as-zeros, union-branch-is-stored-as-zero, added-topic-is-stored-as-zeros |
| committed unstored | one-old-producer-commits-unread-records, short-runs-commit-a-misspelt-value, put-back-amid-a-batch-skips-records |

**What held.**
- Three nodes were upgraded from 0.6.0, and two ingests went on from its offsets through 27 faults: killed, stopped and paused leaders, all nodes killed, and an ingest restarted. Both datasets had all 38,380 records, with no false alarm.
- Folders that were put back after a newly started ingest had checked its offsets were refused.
- Debezium's times with `--tz`, a NaN, a double as sensor, dotted keys of a map, Protobuf's unsent zeros and positions, and a stray line beside a dataset that does not exist.

**Changed tests,** by reading.
- `aValueThatASchemaLacks...`: stricter. The old one expected bug 26.
- `aSchemaThatIsNotAvro...`: as strict, in two tests. With a lag of 0 the old cases keep their meaning.
- `aRegistrysPrefixIsSkipped...`: as strict, with its new neighbour. The old one expected bug 36.
- `aDatasetThatGetsNoValue...`: stricter, and keeps the old outcome under `--may-lack`.
- The changes of signatures and stubs loosen nothing.

**Leads left.**
- In an earlier run of the faults, on overloaded cores, the nodes were not all ready within 120 s of a leader's restart, the 23rd fault. Its logs were not kept, and the second run did not show it.
- Keys that end in a carriage return now stop the ingest, with advice about integers. 0.6.0 stored them, and no upgrade step says so.
- A stray first line of another measurement claims a new dataset, as in 0.6.0.
- Not run: under `--exit-at-end`, a member whose partitions lack a value may fail before another's proof reaches it. Nor were restores, trials, contexts, references, `--schema-index`, `--integer-keys` or folders of Protobuf.

## Backups

### Found

Each showed twice, and its control passed.

| script | on 0.6.0 |
| --- | --- |
| `plain-merge-revives-a-deleted-dataset` | holds |
| `finished-restore-undoes-a-correction` | holds |
| `given-up-object-blocks-a-restore` | holds |
| `rewrite-leaves-a-restore-unfinished` | holds |
| `resumed-restore-mixes-a-correction` | shows |
| `deleted-namesakes-correction-hides-an-archive` | shows |

### Held

- The first scripts of bugs 9, 11, 12, 17 to 23, 69 and 70, and of the two later finds.
- Three nodes of 0.6.0, after 518 elections, upgraded one by one amid more, with backups by both commands.
- Files and repositories of 0.6.0 and 0.5.1 were continued, and the repositories restored.
- Ten killed restores, from a file and a mock S3, four with a killed node. No query saw a part, and each ended with all erasures.
- S3 refusing writes from each of five steps of a `--rewrite` on.

Not run: bug 75's own script, a really full disk, a real S3 server, and wrong clocks beyond bug 21's script.

### Changed tests (read)

- `ChainTest`: as strict, with the new test of the cap.
- `LostBackupsTest`: still an exact list.
- `ErasedBackupsTest`: stricter. The old one required destruction with no question.
- `InterruptedRestoreIT`: only the proxy changed.
- `BackupRig`: believing the clocks keeps the old tests' meaning. So `BackupModelTest` never has a lagging repository.

### Leads

Seen once:
- Of two erasures with one rule and different ids, a restore declares only the first.
- If an erasure is lifted between two runs of a restore, the copy keeps it and refuses the corrections, with a note and status 0.
- After a `--give-up` that no failed backup preceded, `--dry-run` exits with 1 for the earlier backups that need the object.

Read only:
- A timer that always gives `--yes` has no guard against a jump of the clocks.
- A lengthened retention can stop a nightly `backup FILE` until `--overwrite`.
- A merge ends its marks while an erasure that it has just declared is pending.
- A later backup also adds an unrelated namesake to the restore that it finishes.

## Erasing and `recover`

### Found

Each repeats, passes its control, and shows on 0.6.0 too.

- `correction-after-a-late-lifting-is-dropped`
- `lifting-an-old-erasure-fails`
- `killed-backup-revives-a-forgotten-erasure`
- `running-backup-misses-a-forgotten-erasure`
- `recover-drops-corrections-by-an-old-ledger`

### What held

- Three loads of erasures, liftings and corrections, on three and four nodes, through kills of one or all, pauses, absences and full disks. One upgraded 0.6.0 node by node. Every export was exact, and no erasure stuck. `recover` of current and old folders was exact.
- A node that returned with a full disk was unready until it had erased, or had nothing left.
- A repository that had missed an erasure was refused after a restart, also through a fourth node. The commands of 0.6.0 still back up and restore such a cluster.
- `erase` dropped what it counted: odd ids, UTF-16, 10,000 ids, the antimeridian, bounds of values and times.
- Ten flipped bits in a slab of 0.5.1 gave no wrong row, and each loss was counted exactly.
- Forty erasures in a row took 8.0 s, where 0.6.0 took 2.1. No write failed.

### Changed tests

- `ErasuresTest.recovered`: as strict. The command gives the owners too, and no assertion changed.
- The plant in `erasing.txt`: the same line, in its new class.
- `ErasedBackupsTest`: stricter. It also checks that a rewrite asks first.

### Leads

- After a long pause, `/readyz` twice in 12 trials said 200 while a file had erased readings. The one that was timed lasted 0.1 s.
- `--sensors-file` removes U+FEFF inside a line too. An id that has one erased another sensor, once.
- By the code, a lone node whose clock was a month behind at `done` forgets the erasure a day after it is set right.
- Not run: power loss that drops unsynced writes, erasing beside retention or deletion, `recover` of two histories, S3. The log's masking was only read.

## The cluster

**Found,** on real nodes, each with a control:

- `damaged-trusted-log-counts-beside-an-empty-one`: a silent loss, where 0.6.0 refuses.
- `absent-is-spent-again-in-silence`: an outage that 0.6.0 lacks.
- `moved-three-keep-two-sound-members-out`: wrong advice in a wait that 0.6.0 lacks.
- `trusted-file-from-the-future-counts`: a residue of the image's bug.

**Held,** one run each:

- An upgrade from 0.6.0 node by node, with `trust-disks`, kills, pauses and whole-cluster restarts without vouchers: 666 writes, 607 queries and over 200 deletions across versions. No wrong count, and no 428.
- Growth from one node, and giving the first three nodes their zone. All were killed at the first clear status, and the first machine or zone stayed away.
- A lone node's upgrade, and the documented uses of `ledger/trusted`.
- Long read errors on two logs after a reboot, ending in turn.
- A leader's full disk through three such restarts under load.

**Changed tests.**

- `LastCopyTest.startThree` was not eased. Put back, two cases fail in their set-up ("no loss shows"). A probe shows streams on the two new nodes, where a write rightly survives. The setting ensures the loss that the assertions are about.
- `MeasurementsTest.deleteUnheard` was not eased. Put back, its set-up gets the documented 409. The deaf node and the assertions are unchanged.
- By reading: the three removed marks are stricter, `ForkScene` is the same with all nodes, and the three refitted planted bugs keep their meaning. They were not run.

**Leads.**

- A member that restarted on a full disk said only "catching up or cannot reach a majority", at all four starts. The status names the disk.
- `StatusBuilder.holders` counts a closed stream's first three replicas unfetched, as in growth from one. With 7 MB they were fetched in time.
- A longer retention that is sent twice is "the same retention again", which drops readings after a clock's jump.
- A log that was born under a clock that ran ahead voids each `ledger/trusted` made before a start.
- Not run: retention under clock jumps, 0.5.1's commands, and a nearly full zone's vote.

## A test of the order of admission, whole seconds and smaller fixes

The machine was busy, so rates mean little.

**Found.** `small-sender-waits-for-a-backlog`, a regression: a small write ahead of a backlog gets 429 until the Java client gives up.

**Held.**
- A backlog of 100 to 300 senders, with probes that never resend, from 60 s ahead of the clock to 200 s old. Counts were exact. Punctual and early probes nearly all passed.
- Three nodes, unevenly pinned senders, and the leader paused for 4 s: the backlog fell from 60 s to 5, and the count was exact.
- An import beside queries and 20,000 live rows a second: no live write was refused.
- Whole seconds, two seeds on three nodes: four producers out of order, milliseconds, gaps, resends, an erasure, a killed leader, and all killed. About 3,000 windows equalled the record of what was sent. No node had over nine slabs at a check.
- `BatchWriter`, 243,000 readings in batches of 1 to 50,000: exactly the erased, expired and bad ones were reported, repeats included.
- The scripts of bugs 71 and 54 (grids), and `csv-that-begins-again-gets-500`.

**Only read.** The trimmer skips one entry and keeps its timer, so the next can trim. The room for regions was not run either.

**Changed tests.**
- `BatchWriterTest`, `MeasurementsTest`, `many-ids-end-a-smaller-node`: stricter.
- `SharedGatewayTest`, `OrderedSendersTest`, the planted bug in `admin.txt`: refactored, as strict.
- `TurnsTest.theOrderEndsWithTheOverload` lost an assertion on internal state, and keeps the one on behaviour.

**Leads.**
- At 90,000 live rows a second on one core, an import got 9% of live writes refused. So it did in one of two runs of 0.6.0. Repeat on a quiet machine.
- With senders spread over 200 s, the overloaded flow stored about 85,000 rows a second, for 130,000 on 0.6.0. That is one pair of runs.
- One token's regions now get three quarters of the room, even if it is alone.
- `WriteResult` lost the public constructor of ten arguments that 0.6.0 had.
- Turns ignore tokens, so one's backlog may shut another's out of a shared dataset.

## An independent check of the last changes to the rules for starts

**Found,** on real nodes with `trust-disks`. In both, two of three do not come back from a power cut, because a sound log is in doubt. No reading is lost. 0.6.0 and the controls hold.

- `full-disk-doubts-a-sound-log`: a full disk deletes `ledger/reach`, and leaves a partial frame. Three of three timed runs; one untimed run held.
- `cut-amid-a-compaction-doubts-a-sound-log`: the cut falls between replacing the log and `reach`, at a compaction or a start. Four of four aimed runs; the window is a few syncs wide.

A power cut here is SIGKILL and erased vouchers, so no unsynced write was dropped.

**Held,** one run each:

- A lone node of `local` through 19 rounds of kills under writes: at random, just after a compaction, and on a full disk, with starts on the full disk. It began on 0.6.0's folder, and went back to 0.6.0 once. No false loss, and no count out of bounds.
- A cluster that 0.6.0 grew from one, with its short `reach` records and `trust-disks`, through ten random power cuts under writes, one member staying away each time. One round ran 0.6.0 again.
- `--absent` for a member that is dropped and returns on an empty folder. The word is spent, and the next reboot waits and says why. Given anew for a paused member, it counts, and is spent when that one resumes, which gave no stale count.
- The scripts `damaged-trusted-log-counts-beside-an-empty-one --end` and `absent-is-spent-again-in-silence`.

**Changed tests,** by reading.

- `DamagedFolderIT.dropUncountedRecords` was not eased. The old helper stepped by 16 bytes through records of 24. The new one cuts at the same place, the first record with the highest index, and asserts the size. The test's assertions are unchanged.
- The other changed tests were not read.

**Leads,** by reading.

- A former leader that truncates its log, and loses power before `reach` follows, has `lastIndex < reached`, and so counts as blank.
- `--absent` for a member that was dropped, restarted outside the ledger and promoted again, all while the declaring node was down.
- Not run: `ledger/trusted` from the future, and the move of three of five.

## A test of the second fixes to feeds, pipes and `--sensors-file`

All ran on real nodes and a real broker, with a mock registry. Each find showed at least twice, and has a control that passes.

| script | against 0.6.0 |
| --- | --- |
| stopped-branch-loses-its-zeros | regression. The upgrade step makes it silent |
| text-key-with-a-tab-stops-the-ingest | regression, with no upgrade step |
| absent-values-fail-a-json-ingest | regression, with no upgrade step |
| skips-proof-vouches-for-zeros | the same. A gap in the fix for added topics |

**What held.**
- Two ingests read two topics into a list under `zero`, while the leader of three nodes was killed, paused or stopped ten times, and one ingest restarted three times. Each dataset had exactly the 22,680 readings sent, and all were committed.
- Avro rows of mixed kinds gave the readings of 0.6.0. So did nulls under `zero`, and empty snapshots under `skip`.
- Nine outer objects with nested keys got the same answers as from 0.6.0.
- Of eleven short pipes of snapshots, none fared worse than in 0.6.0. Those joined amid a row, a number or a printed snapshot stored all whole snapshots.
- Six files for `--sensors-file`, in UTF-8 and UTF-16, with marks at the start, inside an id and from joining: each erased exactly its ids or was refused.

**Changed tests.** `ErasureRulesIT` has two more refused lines, so it is stricter. No other line of a test was changed.

**Leads left.**
- Two sound but empty snapshots above a stray line are counted as bad rows too.
- By reading: choices are kept by a union's type, so two fields of one union type share their branches.
- Not run: schema ids that a registry lacks or learns late, folders put back amid a batch, aliases, Protobuf, a stop amid an outer object, and a group that goes on from 0.6.0's offsets.

## A check of the last fixes to restores, liftings and turns

Restores ran on lone nodes, at 546ae642 and on 0.6.0, without load.

**Found.** Both are regressions, repeat, and pass their controls.
- `carried-mark-undoes-a-correction`: a new cluster finishes a restore whose mark came with a backup, and has 200 readings for 100.
- `second-id-drops-a-correction`: one erasure under two ids keeps the source's corrections out, with a note.

**Seen once, with no script.**
- A restore of `--backup 1` that 0.6.0 began has no `-eCUT`. The new merge refuses it for an erasure that was made *before* it began. The upgrade step should say so.
- A first run declares a standing erasure, and the source then lifts it and is corrected. The merge exits with 0 and "100 readings erased and not stored", where the manual promises 1. So does 0.6.0.
- A resumed merge that undoes an erasure says that it "has not loaded" readings which the first run did load.

**Held.**
- Corrections in closed hours, in the source or the restored dataset. The refusal's advice works there.
- A broken merge that undoes an erasure.
- 0.6.0 finishes a mark with `-eCUT`. The two releases back up to one repository in turn, and restore each other's backups.
- The two earlier scripts for late liftings.

**Changed tests** (read, not run).
- `BackupFileTest`, `OneHistoryTest`: one more argument, as strict.
- `RecoveredErasuresTest`: stricter.
- The plant `recover-erases-corrections` still plants its fault.
- `TurnsTest`: as strict. The old assertion rightly fails, since 50 stored rows now earn 2.5. Ten of ten inside the band and exactly two outside still pin the band, and also the share.

**Leads, only read.**
- `Turns.spareRows` has no cap, so a long overload saves up a burst out of turn. Small writes can use it up before a larger one fits. A request to several datasets spends it even if another refuses.
- `RestoredErasures.lacking` goes by id, so another rule under the same id passes.
- Files have no `erasuresAfter`, so a later file may mix a correction.
- Not tried: `trimmedMillis` with a real trim under both releases, nodes of both releases in one cluster, and the changes to `recover` and `BackupRun`.
