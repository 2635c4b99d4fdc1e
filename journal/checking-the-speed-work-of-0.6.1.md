# Checking the speed work of 0.6.1

These are independent tests of that work, and of the fixes beside it. Each find has a file in [bugs](bugs), or a row in [the known issues](../known-issues/README.md).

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
