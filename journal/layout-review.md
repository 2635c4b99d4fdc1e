# Reviewing the layout

The way of one reading and of one query was read from end to end, as were the leader's policies.
Both go one way, through the packages in the order that [the architecture](../docs/contributing/architecture.md)
gives. The faults were inside the packages. A seed fixes every message, so the totals that
`gridfold sim --seeds 1..200` prints served as a fingerprint: they were the same before and after
the splits.

## Changed

| found | now |
| --- | --- |
| `Tiles` also took in slices and judged the node's strain | `SliceInbox`, `Strain` |
| `Sequencer` also queued reports and served the status | `PendingReports`, `StatusDesk` |
| `Replicas` and `Balancer` reached into each other | both use a `MovePlan` |
| `WriteGateway` also created datasets | `DatasetCreator` |
| Messages were routed in two classes that had other jobs | one `Router` |
| The simulator's `Client` also kept each request's record | `Request` |
| Roles reached the ledger through a record that held only three others | `Context` holds those |
| Five checksum functions, four tests for "cut off or overloaded", two table printers, two tables of duration units | one of each |
| The words reading, report, part, feed and page were borrowed for other things | `Admitted`, `LastHeartbeats`, `RunningNode`, `EntryFeed`, `StatusBuilder` |

## Bad rows

With `on_error=skip`, 32 MiB of the NDJSON line `{` took 84 core-seconds, since each line ends in one
of Jackson's exceptions. CSV whose times miss their `time_format` took 9. (Both were measured on
4 MiB and scaled, once, on a busy machine.) Avoiding the exception would need a second JSON parser.
One low limit on all bad rows would refuse an ordinary large body of which half lacks a value. So a
request may skip 1,000,000 rows, of which 100,000 may be broken JSON. Those two bodies are now
refused after 0.7 and 1.8 core-seconds, the latter the worst of nine kinds. `import` has no limit.

## Left

- `consensus.Member`, `http.Exchange`, `http.Connection`, `intake.IntakeLog`, `tile.Follower` and
  `ledger.Freshness` have 230 to 350 lines. Each is one state machine, whose halves would share
  most of their fields.
- The two logs, the manifest, the identity file and backups still frame their checksums in their own
  ways. They treat damage differently, and one framing would change every format.
- `bench` and `chaos` each have their own launcher, HTTP calls and oracle, so that no mistake is
  shared with what they check.
- The module `peers` (other databases) and the package `peer` (other nodes) are too alike in name.

## The second review, for 0.2.0

The changes since d218743 repeat no logic, and a search for names that are used only once found no
dead code. Comments that had fallen behind were mended. Left:

- `control.Retiler` has 277 lines and three jobs: judging a sheet, dividing hot tiles, and choosing the
  time of a take-over. Its `look` has about 60 lines and six flags.
- `control.LastHeartbeats` keeps the heartbeats, and also judges handicaps and the pace of cuts.
- `http.Rehearsal` is a client within the process, and also the script that it plays.
- `consensus.Patience` and `peer.Patience` are different rules under one name. A *piece* is a leaf of a
  timeline, a part of a hot tile and a slice of a reply.
- Whether a run is for a file is said twice, to `Workspace` and to `NodeStores.merge`.

## The third review, for 0.3.0

It read all of `control`, `consensus`, `node`, `http`, `intake`, `merge`, `peer`, `query`, `cli` and
`bench`, and of `sim`, `chaos`, `tile` and `runtime` the files that had changed since afa2506. Of `ledger`
it read only `Freshness` and `EntryFeed`, and it left out `cell`, `store`, `input` and `client`. Both ways
still go in one direction. Of 160 pairs of places with six lines alike, four were alike to the letter;
those that were opened are field lists and constructors. Names that occur only once are command-line
options, public client calls or accessors for tests.

`gridfold sim --seeds 1..300` printed the same table before and after the first five rows.

| found | now |
| --- | --- |
| `Peers` judged silence, and also matched replies to calls | `Calls` |
| `EntryFeed` followed a parent, and also served its own followers | `Subscribers` |
| Two rules were named `Patience` | the peers' is `ProbePatience` |
| `WriteWindow` walked every admitted write for each acknowledged batch | it visits only the answered ones. The gain was not timed |
| `Wire` wrote the version byte twice, `Meters.NONE` spelled out three methods, and `Batch` had its own way to join rows | one `encode` calls the other; default methods; `Rows.join` |
| `BodyParser` joined rows too | `Rows.join` |
| `Retiler` also judged sheets | `SheetJudge` |
| Two classes each said that six nodes are few, and had to agree | `Placement.hasSpareNodes` |

Left:

- *Cold* has two rules: `tile.Warmth`, and `Aggregator`'s first 10,000 reads. In a large cluster the second
  hides a tile's query time from the leader even on a warm node, for 17 minutes at ten reads a second.
- *Small* has three limits: `Tuning.isSmall`, the heap that `NodeProcess` warms up at the start, and the
  launcher's compiler settings. They fall at about 930, 1,450 and 1,024 MiB of `--memory`.
- `Placement.spread` packs machines and zones into decimal digits, which `MovePlan` takes apart.
  `FullDisks` repeats `Placement.isFull`, and `Group.majority` repeats `Seats.majority`.
- `node.Registrar` registers a start and also keeps the identity file. They share one pacer, so a split
  would change every seed.
- The backup endpoint and `recover` each turn a catalog into a backup's. `Thresholds` and the simulator's
  `Settings` each rebuild a record by reflection.
- Eleven class names occur in two of the server's packages. `LogFile` and `Seating` are the ones that
  mislead.

### Following the manual

The README and `docs/` were followed from a fresh clone, on loopback. The demo, the API's examples,
loading, the client, the release archive with TLS, joining, draining, a rolling restart, `--absent` and
`recover` all worked, and a dataset's export was the same after each of the last five. These did not:

| found | now |
| --- | --- |
| `bench --dir` took the folder of a stopped cluster for a new one, where its `empty` drill would wipe nodes | it refuses that folder |
| The launcher missed `memory` in a config file whose lines end in CR alone, and gave the default | it reads them |
| `feed` reported a p99 of 0 ms during its preload | it leaves that out |
| The QuestDB comparison was started with the default `java`, which may be too old | it names the launcher's |
| The guide said that a drained node leaves the list at once, and did not say what a small node is | corrected |

Some 170 variants of CSV, JSON and NDJSON, as people save them, were posted, and 122 of them imported. No
number or time was misread. A numeric sensor that a spreadsheet has written as `1,000` or `1000.0` is
another sensor than `1000`, since sensors are text. NDJSON with CR line ends, and JSON under a comment line,
are refused with messages that do not name that cause.

## The fourth review, after 0.3.0

It read every change to the product's code since 334e878, a write from `WriteEndpoint` to `Contents`, and a
query from `QueryGateway` to `Aggregator`. It also read the largest classes of `store` and `client`, and parts of
`ledger` and `input`, but hardly any of `cell`. Both ways still go in one direction. The changes add no six lines
that stand elsewhere, and names that occur only once are still options, client calls and accessors for tests.
`gridfold sim --seeds 1..500` printed the same table before and after these:

| found | now |
| --- | --- |
| `Batch.of` was three loops deep, and copied a group's row numbers even when they fitted one part | `Rows.split`. The gain was not timed |
| `FullDisks` and `Placement` each said when a disk is full | `LastHeartbeats.isFull` |
| `Placement` counted zones twice and machines once, in the same way | `span` |
| `MovePlan` took the digits of `Placement.spread` apart | it counts machines |

Three things look like repeats, and stay:

- **`RowsCodec.decode` and `Contents.batches` both group rows.** The first joins encoded parts without a second
  copy, for which it needs `TileStore.batchRows`. The second splits long pieces, such as a hand-over's pages, and
  can join short ones. A `Contents` that only splits was tried, and passed the 500 seeds. It still needed
  `batchRows`, and it changed what seeds do, so it was dropped. Handing the store encoded parts would
  only trade that method for another, and teach the store the codec.
- **`CsvTop` and the command line's `Sources.format` both recognise JSON.** `Sources` must choose a format, so
  any `{` will do. `CsvTop` only words a refusal, which hides all others. With the looser rule, the title
  `{North depot}` above a header that lacks a column would be called JSON.
- **`consensus.Patience` counts heartbeats.** Nanoseconds would save one field, but a small node's forgiving spell
  would go from 66 heartbeats to 66⅔, which changes when its patience doubles.

Left:

- `Slowness.MOST_NANOS` both caps a sample and is the limit of `isPrompt`. The mean never passes that cap, so a peer
  with no open share counts as prompt at a mean of up to 198 ms, and tuning either rule moves the other.
- `QueryQueue` has two tests for a long wait, `isCrowded` at a mean of 2 ms and `isBackedUp` at 150 ms, whose names
  do not say which is worse. The second reaches `ReplicaChooser` through four other classes.
- A *part* is some of a chunk's rows, a run or tail in `cell`, and one set of a query's buckets. A *step* is a cut
  in `Backlog` and one write to a socket in `Link`.

## The fifth review, for 0.3.1

| found | now |
| --- | --- |
| `LocalClient.get` made up a content type and a body to share a method with `post` | each builds its own request |
| `MadeUpRequests.area` drew no request, and only `Rehearsal` used it | it is in `Rehearsal` |
| Only one of the two rehearsals was named in its constants | `CLUSTER_WRITES` and the like |
| `QueryQueue.start` and `MANY` did not say what starts, or many for what | `useFreeCore`, `HOPELESS_QUERIES` |

`isPrompt` and `isBackedUp`, which the fourth review left, are gone. `Spare` and `gridfold local` each check a port
with one line; the two modules share no place for it that is worth the dependency.
