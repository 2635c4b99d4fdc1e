# Reviewing the layout

The way of one reading and of one query was read from end to end, as were the leader's policies.
Both go one way, through the packages in the order that [the architecture](../docs/architecture.md)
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
