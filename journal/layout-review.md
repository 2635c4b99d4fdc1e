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

## The sixth review, for 0.4.0: why the server doubled

The redesign of behaviour under load was meant to leave a smaller server. It did not. These are the lines of
`server/src/main`, with comments and blank ones, in 0.3.1 (a384e3c) and at 3d1179d0.

| package | 0.3.1 | now | most of the growth |
| --- | --- | --- | --- |
| `hot` | 0 | 7,204 | the hot index |
| `cell` | 3,584 | 5,868 | old hours by place, locators of repeats, remembered totals, regions, salvage |
| `store` | 1,812 | 2,688 | the same, and mapping files only when they are read |
| `region`, `piece` | 0 | 1,919 | polygons, circles and corridors; shared heat maps |
| `reading`, `api` | 846 | 1,465 | the same two |
| `http` | 3,532 | 6,446 | regions and pieces, narrowed tokens and their audit, InfluxDB's paths, CORS |
| `input` | 2,492 | 5,226 | line protocol, GeoJSON, nested keys, zone names; 815 for reading plain rows quickly |
| `identity` | 0 | 1,183 | founding, and one process to a name |
| `consensus`, `ledger` | 4,520 | 6,124 | swapping a voter, the ledger of two, admin commands in order, feature levels |
| `control` | 3,271 | 4,446 | the choice of voters, drains, horizons that fall, clocks |
| `intake`, `merge` | 2,311 | 3,903 | credits, relays, scrubbing the buffer |
| `tile`, `query`, `peer` | 4,139 | 6,137 | shedding, the short path, rehearsing after a start, scrubbing |
| `env`, `runtime`, `node` | 3,473 | 6,127 | the scheduler, the memory account, the binary layout, new certificates, reasons for stopping |
| all | 29,980 | 58,736 | |

By these rows, 36% of the growth is storage and search (the first three), 28% is what users can send and ask (the next four),
14% is safety and control (the next three), and 22% is the paths and the runtime (the last three).

**The six mechanisms are not smaller than what they replaced.** The old classes are gone: `RefusalPace`, `BackfillPace`,
`WriteWindow`, `WriterRoom`, `Backpressure`, `CutPace`, `Strain`, `Handicaps`, `Slowness`, `QueryQueue` and `Warmth`. But those had
only 768 lines, and `intake` alone has grown by 1,489. The server has 37 `Pacer`s for 30. By one search for constants that are named
as times, it has 141 for 93. `control` still changes its rules above 6 and 12 nodes, and the relays begin above 36.

### What was looked for

| way | found |
| --- | --- |
| six lines that stand twice, in 1,274 files | 373 pairs, of which 20 are alike to the letter. In the server most of those are loops in `hot` and `cell` that unpack a row or keep its totals in locals |
| methods, fields and parameters that no compiled class uses, and unused constants | in the server, four methods and a message's field. About 15 more only tests or the simulator use |
| reading all of `input`, `http`, `api`, `reading`, `region`, `piece`, `env`, `runtime`, `store`, `consensus`, `ledger`, `identity`, `node`, `peer`, `merge` and `cli`, and most of `tile` and `control` | the next table. `hot`, `cell`, `intake`, `query` and `bench` were only searched. Branches that cannot be reached were looked for by eye, not with coverage |
| 12,800 random queries with extreme places, times, zones and values, on one node | no 500. In 2,503 of them a grid or an export was compared with the aggregate, and the counts agreed |

### What was changed

It comes to 89 fewer lines of source, in all modules. What was read has little slack, so a much smaller server would have to do less.

| found | now |
| --- | --- |
| A backup had its own records for the catalog, a dataset and a page, and two callers converted them | it uses the service's |
| Some 20 calls printed degrees or a value, each naming the scale | `Decimals.degrees` and `value` |
| A rectangle became an `Area` or a `Box` by hand in five places | `Area.of`, `Box.of` |
| The table of routes repeated three shapes | a method for each |
| Heartbeats allowed for fields that an earlier release did not send, and two messages kept annotations for CBOR | gone, since all nodes stop for this upgrade |
| Methods that nothing, or only a test, called | seven are gone |
| `GeoJsonRegions` both parsed and made geometries | `GeoJsonObject` makes them |
| `Gate`, `Page`, `Printed`, `Client`, `Sliding`, `Spot`, `Pieces`, `Echo`, `Doomed`, `BadShare`, and the command line's `Selection` | `Authenticator`, `StaticFiles`, `AnswerBody`, `ClientAddress`, `SlidingWindow`, `Vector3`, `BufferList`, `LoopbackNetwork`, `ReadingsAtRisk`, `BadRecordRatio`, `SelectionOptions` |

Left:

- `tile.Tiles`, `http.Exchange` and `consensus.Member` have 390 lines or more. `http` has 67 files in one package, and parting them would
  make most of `Exchange` public.
- `Service` extends `Changes`, so `NodeService` forwards six methods. Removing that would lengthen 20 calls in tests.
- `Tuning.tiny`, `StoreSettings.tiny`, `consensus.Remembered` and `StoredTile.verify` serve only the simulator and tests. They need what their packages hide.
- The three `Feature`s guard against a mixed cluster, which this release cannot form. They are kept for the next upgrade.
- The client and `chaos` accept nodes that name no cluster. That lets `bench` and `chaos` run against 0.3.1.
- `Heart`, `StatusDesk`, `Witness` and `http.Shared` are not the field's words.
