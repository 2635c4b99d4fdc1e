# Checking the speed work of 0.6.1

These are independent tests of that work, and of the fixes beside it. Each find has a file in [bugs](bugs), or a row in [the known issues](../known-issues/README.md). The tests that they call eased have been made strict again.

## A second test of restores and input

It ran on 9dea6102, and the mended cases again on bb057072. Each find passed its control and was run on 0.6.0.

| find | regression | now |
| --- | --- | --- |
| earlier-backup-cannot-be-finished | yes | fixed, and checked |
| outage-ends-a-restore | yes | fixed, and checked |
| erasure-after-a-retention-fails-a-sound-backup | yes, a false alarm | open; the manual names it |
| stalled-restore-undoes-a-correction | no | open, a wrong answer |

**A cost:** the look for erasures is serial, and made for each dataset. 20 datasets of 72 small hours, at a round trip of 40 ms, took 113 s and 1,440 more requests. 0.6.0 took 32 s (one run each, on a busy machine).

### What held

- A restore into three nodes, with four erasures and a killed leader amid it, and one into a node of 0.6.0 with an erasure amid it. Counts were exact.
- Finishing a restore beside a standing erasure, or a correction from before its backup.
- Kafka: a renamed value in a list, junk with valueless records, a misspelt name corrected under `skip` and `zero`, and two members started with `--exit-at-end`.
- Rows outside the area in files and pipes, with up to 12 datasets: exactly the rows above were stored.

### Changed tests

- `BadRecordRatioTest`: follows the new rule, with more cases.
- `aLullOfAbsentValuesIsCommitted`, and the test whose lull fell from 150 records to 50: easier, but rightly so, since a new test requires such a run to be held.
- The known issue's test now renames amid a run, which is what remains.
- `KafkaSoundRecordsIT`: stricter.

### Leads left

Seen once, and not compared with 0.6.0:

- If a producer renames a value but leaves the old key as null, the run commits its records unstored, with the status 0. By its code, 0.6.0 holds them.
- A row outside the area does not end an open, quiet pipe within 15 s. It fails once the pipe closes.

Only read: `voucher-place`, and the polygon's radius. Not tried: restores with tokens or from S3, Kafka's rebalances, and a checked record under load.

## A test of restores, retentions and starts

It ran on a63252ba, and three scripts on 749214ab. Each find repeated, passed its control, and was run on 0.6.0.

| find | regression |
| --- | --- |
| other-datasets-restore-keeps-readings-out (fixed by 1c478cf6, and checked) | yes |
| two-series-restore-keeps-readings-out, which that fix left | yes |
| foreign-owner-voids-every-word | yes |
| kept-readings-fail-a-sound-backup | yes, a false alarm |
| running-restore-undoes-a-correction | no |
| whole-dataset-mixes-its-sources-correction | no |
| corrected-history-passes-for-saved (fixed by 1c478cf6, and checked) | no |

### What held

- Three nodes under light load, with and without `trust-disks`: kills, pauses, full disks, bad tails, one damaged log, and power cuts staged by killing all and erasing their vouchers. None of 4,429 acknowledged writes was lost or doubled, and 1,097 counts were within bounds.
- With the third member dropped, either of two came back from a damaged log. Two damaged logs of three wait, as on 0.6.0, and `ledger/trusted` ends that.
- A lone node's restart, upgrade, downgrade, `mv`, `cp -a` and `cp -r`. An undated image with silent seeds waits.
- Sound backups passed after a retention on a cold node, beside a paused one, set twice, or set amid the backup. An unsaved drop was noticed across a restart.
- Reading the refactorings showed one change: a failed C call now throws where it halted.

### Changed tests

- `norDoesADamagedLogVouchForTheHistoryBesideAnEmptyOne`: stricter, with the same assertions and one more case.
- `MemoryService`: only a signature.
- `full-disk-doubts-a-sound-log.py`: the same checks. Its set-up now waits 60 s for nothing.

### Leads left

- A count that takes over 0.7 s makes a sound backup report that "all readings" were dropped. The manual does not name that.
- Late readings of the source that match the dataset's lifted erasure are left out, though no earlier run could have loaded them.
- A stale `ledger/reach`, after `trust-disks` is taken out or a fork is set aside, may make a sound log count as empty.
- Not tried: partitions, lost unsynced writes, a new boot id, S3, mixed releases, and the resent retention.

## A test of dozing, at d0c63339

No bug was found.

### What ran

Real clusters of 14 to 20 nodes with `fan-out=3`, and of 41 without. Two were half 0.6.0, with old relays. One was upgraded node by node. The load was light and mostly in bursts, so that leaves dozed, which their wake-ups confirmed.
Clients wrote late rows, deleted, erased, and changed retentions and tags at random nodes. About 4,000 answers and exports, each asked at a random node, matched a model, and no cut went back.

Relays, leaders, holders and idle nodes were paused, killed or cut off, also from single peers. One holder in each run of faults was emptied. There were also drains, joins, a deaf leader, a paused majority and a kill of all nodes.

### What held

- With all relays paused, dozing nodes answered within 0.8 s. Without a majority they refused within 3.6 s.
- A declaration or deletion counted at once at a dozing node. A deletion under a feed took 2 to 4 tries.
- Dozing holders found a damaged and a missing file within 3 s (`scrub=15s`). A finished erasure left its sensor in no tile or buffer file.
- A cut-off dozing node was unready within 2.7 s, and its watch sent an error, never a stale count.
- The lead left a deaf leader within 4 s. A lost member and a lost holder were replaced.

### A flaw that 0.6.0 has too

If a relay loses its links to the members but not to its leaves, sound leaves count as down for about a second. It passes their heartbeats to nobody, and still answers pings. In 16 such cuts on 41 nodes, that hit a leaf 26 times, and on 0.6.0 42 times. No answer was wrong.

### Changed tests

The 15 that now spell out `addDataset`'s and `Write`'s arguments pass the shortcuts' values, so they are as strict. `DeafLeaderTest` only gained a case.

### Leads left

- `IntakeReplica.NOTICE_NANOS` assumes two checks in 500 ms, but rousing does not advance a dozing node's timer. So `may-stop` might take a node that has just got a stream for whole. Not tried.
- `DirectCreators` may turn an `Error` in a constructor into a decoding failure. Not tried.
- Untried: heavy load, full disks, clock jumps, backups, zones, and nodes over 512m.

## A test of the fixes of input

### Found

- **Regression:** a run that meets only a renamed value commits it unstored, with the status 0. 0.6.0 holds it back.
- **Regression:** two members of a list's ingest that each see one value never commit.
- During a lull, 1% of junk stops an ingest whose name has matched.
- A row outside the area drops a pipe's earlier rows, from a list's ninth dataset on.

### Held, on lone nodes

- 6,500 odd writes in five formats, against the base and 0.6.0. Only decimal marks under `rows=` differ from the base, and no row of 0.6.0 is lacking.
- With an area and `skip`, exactly the rows inside are stored. Dead letters and `onRejected` name exactly the others.
- 2,700 odd headers, parameters and radii. The refactoring changes only some messages, and takes more leading zeros.
- 112,000 Kafka records with lulls, wrappers and junk, while the ingest and node were killed or paused: readings, dead letters and offsets are exact.
- Valueless reports in eight forms, Avro unions in rows, keys with tabs, and the groups and backup files of 0.6.0.

### Changed tests

- `aFeedThatBeginsToHideItsValuesIsKeptWhole`: as strict about loss, but no longer checks the exit status.
- `aLullOfAnyLengthHoldsNothingUp`: **not as strict.** The old test guarded against the first find.
- `soundRecordsWithoutARareValue`: acceptable, since `SeenValues` holds the first 99 records.
- `ScopeTest`, `ImportAreaIT`, `KafkaFormatsIT`, `TypedFieldsTest`, `BodyParserTest`, the three moved tests and the two deleted scripts' replacements: as strict or stricter.

### Leads left

Seen once, and not compared with 0.6.0:

- Wrapped rows are committed unkept if their record also has a sound row, or their wrapper has `"value": null`.
- A record with only a CSV header vouches for the zeros of a JSON topic.
- A polygon's radius of `-0` or `0e0` is refused.

Not tried: Protobuf, the map's radius in a browser, clusters of several nodes, and rebalances while zeros wait.

## Testing the store's late rows and small slabs

No wrong answer, loss or exit showed. The last six records ran on 9dea6102.

### What ran

23 records on one to five nodes of 384m to 4g, with default and small thresholds: 176 million rows and 52 million resends. 41,000 answers equalled an independent scan, as did 18 whole exports. Five bulk loads, into up to 48 datasets, were checked by count and sum. Another record's transient mismatches vanished once its checker knew of duplicates in flight; its export was exact.

- Rows: late by milliseconds to decades, future, backlogs, twins that differ in one field, odd ids, tags.
- Faults: kills, pauses, emptied nodes, flipped bytes, full disks, lifted erasures, retention, divided tiles, dropped fingerprint tables, `hot-bytes` down to 300k.
- 0.6.0's folders got resends, and mixed clusters refilled emptied nodes of both versions.
- Anonymous memory peaked at 282 MiB of 384 and 386 of 512.
- 120,000 sound and broken ISO times were read just as by 0.6.0.

### Changed tests

- As strict or stricter: `Collisions`, `RoomComesBackTest`, `CoarseTimesTest`, `PackedSlabTest`, `SideRunsTest`, `OrderedSendersTest`, `SmallNodesTest` (its rule is gone), the planted bugs, and the new argument of `HotShape.of`.
- `aSearchAmidDisorder...` now asserts its limit. Its added ticks stand for a real node's.
- `MergeDrillsTest` is sound, but a hot cell's first splits now take 4 s.
- **Narrower:** `aFeedThatOutgrows...` and `aBacklogNeitherFills...` use 1,000 rows a bin, a shape that no default node has. With 1,024 both fail, on limits made for the old bins. They need cases with fuller bins.
- **Looser:** the simulation prices a small node's segment at 20 µs, not 45; seed 12 of `smallNodesTakeNewTilesUnnoticed` fails otherwise. That matches larger nodes, but slabs in files cost no more there than in memory, and are now these nodes' usual way. Price those before trusting that test's p99.

### Leads

- With a load average near 100, a node of 1g in a mixed cluster took 83 s to be ready after its upgrade, and about half of the queries got 429. It was not repeated.
- Untried: power loss, partitions, pieces of heat maps, live feeds over five minutes, and 400,000 rows a second.

## Changed tests of the server and the simulation

No change hides a failure.

**A small node's segments, 20 µs for 45.** The model multiplies both by 1.5. These are single runs on a busy machine, with C1 and 512m's settings:

| µs a part | real | model |
| --- | --- | --- |
| side runs of the late 1% | 19 to 30 | 30, and 68 before |
| side runs in a storm | 36 to 59 | the same |
| a head or slab | 21 to 48 | 68 |

So 20 is true for ordinary late rows, and low for a storm. It followed a failed seed, though, and is no longer needed: at 749214ab all 20 seeds pass at 45, with a worst p99 of 174 ms for 200. Four seeds at 20 had 21 ms at most. A patch restores 45.

| change | verdict |
| --- | --- |
| `Size`'s fuller bins, `SmallNodesTest`, `CoarseTimesTest`, `PackedSlabTest`, `RoomComesBackTest` | outdated by the design; only read |
| `MergeDrillsTest`, 6 s | as strict: 147,438 splits for a limit of 500, and the lag's bound holds six times as long |
| `moreThanSlowDisksTakeGets429` | harder. At 150 ms one seed of 100 fails; at 250, 30 of 40, not a tenth |
| the twentieth amid disorder | sound: with the same ticks, the old code scans 24% and 21%, and the new 0.2% at most |
| its sibling, with a third | **eased:** it got the ticks too. Patched, and passes without them |
| `HotIndexTest`'s bins of 1,000 rows | **eased:** no real node has that shape. Patched with scaled cases of 1,024, which pass |
| `SideRunsTest`, 64 rounds | stricter: 20 merges end amid restarts, where three did |
| `ScopeTest` | the old one contradicted the guarantee about `on_error=skip` |
| `KnownOutagesTest`, `OrderedSendersTest`, `Collisions`, two planted bugs, signatures | as strict; only read |

On 8a6c7791, all four cases of `SmallNodeSlabsTest` fail, and the two of `BacklogTest` that assert new behaviour.

**Leads.** At 250 ms, one seed of six leaves writes in doubt even when syncs take turns, so checkpoints may not be the only cause. The model prices slabs in files as if in memory.

## Checking readiness, `voucher-place` and the hash factors

An independent test of 8407e9dc, on real nodes.

**One find,** a narrow regression of 98107f4c: `full-disk-empties-the-voucher-place`. The file is deleted before it is written, so a full ext4 leaves it empty. A `stay-alone` node on an old folder with a new tmpfs then counted 10 readings of 40 at its next start, in two runs of two. The control and 0.6.0 stopped. Without `stay-alone` the node waits for `ledger/trusted`.

**Readiness held.** Three nodes, under a light stream of writes, went through a rolling upgrade from 0.6.0, and twice each through: a kill of all, the same without vouchers, a killed majority, a paused majority, an emptied disk, and a cold start of two of three. Every node got ready within about 5 s. Its next query and write got 200 in all 38 probes, and each count lay between the confirmed and the sent rows.
Three of those probes followed a cold start with warm-up, which took 48 to 52 s on four shared cores. In a second such run the nodes served after 10 s, and their warm-up made up the rest. A lone node got ready in all six starts that should serve.
The race was rare, so these runs show no harm rather than prove the fix.

**`voucher-place` held otherwise:** on a folder of 0.6.0 that the node may write only by its group, with a dated file of another owner, with a new tmpfs twice, and then with `ledger/trusted`. The first start with room mends the emptied file.

**Hash factors held,** by reading. Only a first argument of `sim` skips the draw, and `sim node` is refused. `Training` also starts a node without a draw, as before, but only a throwaway one.

**Changed tests,** by reading only. `HotIndexTest` keeps its cases, adds some, and drops the ticks in one. `WriteCreditTest` changes a comment. `CollapsesTest` gains a bound. None is weaker.

**Leads left.** The gauges `gridfold_ready` and `gridfold_serving`, the log's "is ready" and what peers are told still ignore the gateway. A lone node whose tiles cannot catch up may now be unready for 40 s. A kill between the deletion and the write should lose `voucher-place` too. Partitions were not tried.
