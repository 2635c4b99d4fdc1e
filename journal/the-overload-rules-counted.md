# The overload rules, counted

This is the "before" of replacing them with five mechanisms. It is the code at 819ed8fb, whose rules are those of 0.4.1. A rule is one signal with one action.
The list is model-labelled, from the manual's page on load and the classes' comments and method names, so another reader may split or join a few. The ledger, placement and the Java client are left out.

| group | rules | named constants | lines in their files |
| --- | --- | --- | --- |
| admitting writes | 20 | 35 | 1,876 |
| admitting queries | 11 | 21 | 1,576 |
| retrying, and choosing a node | 15 | 26 | 1,730 |
| sharing cores | 7 | 13 | 374 |
| sharing among clients | 10 | 4 | 1,536 |
| starting | 4 | 13 | 660 |
| **all** | **67** | **112** | **7,752** |

A constant here is a `static final` number, or an `Ageing`, in one of the files named under each table. Markers and units, such as `NO_CUT`, do not count. Count the same way afterwards.
An earlier review, whose groups and sizes this list follows, drew the files more widely and found 152 constants, with about 140 more numbers inline. Those were not counted again.

The last column says which rules [the simulated scenarios](cores-in-the-simulation.md) cannot miss. The 15 marked "no" are in the HTTP server, or need a load that no scenario sends on purpose.
**Switching one of those off proves nothing.** One that is "imitated" has a copy in the simulation, which must be switched too. The others run as they are, but whether each ever fires there was not checked.

## Admitting writes

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 1 | A flow is live, late or history by its rows' age | `Flow` | |
| 2 | A batch waits at its writer for credit, which is what came back lately | `FlowQueue`, `Credit` | |
| 3 | Late writes and history have less credit, and come after live ones | `FlowQueue`, `WriterCredits` | |
| 4 | A flow that has waited for a second on end is overloaded | `FlowQueue.isOverloaded` | |
| 5 | A writer turns away a batch that would wait too long | `FlowQueue.offer` | |
| 6 | A gateway admits of an overloaded flow what it acknowledged in the last second | `AdmittedWrites` | |
| 7 | A refused live write gets its 429 unread, and half a second late | `WriteEndpoint` | imitated |
| 8 | A writer that is cut off declares no overload | `TileProgress.isCutOff` | |
| 9 | A ledger that stands still is no overload | `WriteGateway.isFull`, `CutPace` | |
| 10 | A majority speaks for a tile, but late and overloaded flows also wait for a replica that is under a second behind | `TileProgress.isAwaited` | |
| 11 | Writes that are not live wait for the end of a copy | `TileProgress.awaitsCopy` | no |
| 12 | History gets credit only twice a second while queries wait for a core | `ProgressReports`, `TileProgress` | no |
| 13 | Unsealed rows near their share stop credit, first for late writes and then for all | `ProgressReports`, `Checkpointer.fill` | |
| 14 | A replica stops applying when unsealed or unfolded rows fill their share | `Checkpointer.hasRoom` | |
| 15 | A replica that is catching up has no say in credit | `ProgressReports.excuse` | |
| 16 | A strained replica holds credit, down to 1.5 times the usual feed | `FeedPace` | |
| 17 | A swamped client loop refuses writes unread | `SearchQueues.Turns.isSwamped` | |
| 18 | A busy node gathers batches and cuts | `BatchGap` | |
| 19 | The queues of writes share one part of the heap | `WriteMemory` | |
| 20 | The chunks that wait to be applied are bounded | `BacklogRoom` | |

Named constants:

- `AdmittedWrites`: `QUEUE_NANOS`
- `BatchGap`: `MOST_NANOS`, `EASY_SHARE`, `BUSY_SHARE`, `ADDING_WEIGHT`, `MEAN_NANOS`
- `CutPace`: `CUTS_IN_A_COMMIT`
- `Flow`: `LATE_MILLIS`, `HISTORY_MILLIS`, `SAMPLED_ROWS`
- `FlowQueue`: `OVERLOAD_NANOS`, `MOST_WAIT_NANOS`, `MOST_COMMIT_NANOS`, `IN_TIME_NANOS`
- `TileProgress`: `LEAVE_BEHIND_NANOS`, `TRICKLE_NANOS`, `RELAYED_ASKS`
- `FeedPace`: `HIGH_FILL`, `MOST_STRAIN`, `CHANGE_NANOS`, `WAIT_NANOS`, `RECENT_NANOS`, `USUAL_NANOS`, `OVER_USUAL`, `OVER_RECENT`, `LEAST_PAGES_A_SECOND`, `UNBOUNDED_RATE`
- `ProgressReports`: `LIVE_ONLY_FILL`
- `Checkpointer`: `EASY_FILL`, `AT_ONCE`, `BYTES_AN_UNFOLDED_ROW`, `SLICE_BYTES_A_ROW`
- `BacklogRoom`: `LEAST_CHUNKS`, `BYTES_A_CHUNK`
- `WriteEndpoint`: `REFUSAL_MILLIS`
- none in `Credit`, `WriteMemory`, `WriterCredits`, `WriteGateway`

## Admitting queries

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 21 | A burst waits, up to 2 s of work and a count set by memory | `LoadShedder.isFull` | |
| 22 | A wait that lasts for many arrivals starts shedding | `LoadShedder.isLasting` | |
| 23 | So does one that grows faster than the clock | `LoadShedder.isFlood` | |
| 24 | So do 128 clients that gave up | `LoadShedder.releaseAbandoned` | no |
| 25 | A node with a long wait passes queries on | `LoadShedder.isWorthPassingOn` | |
| 26 | It refuses at once if the replicas were just full too | `LoadShedder.isFullEverywhere` | |
| 27 | A query is large by its buckets, parts or shares, and is shed apart | `TileMessage.Read.isLarge` | |
| 28 | A small query that runs long starts again as a large one, which is refused last | `QueryLoops.runBriefly`, `LoadShedder.admitFavoured` | |
| 29 | A read with too little time left is dropped | `Aggregator.Job.hasTime` | |
| 30 | Open queries are bounded by memory | `QueryGateway.charge` | |
| 31 | So are the regions of other nodes' reads | `RegionRoom` | no |

Named constants:

- `LoadShedder`: `INTERVAL_NANOS`, `BURST_QUERIES`, `USUAL_QUERIES`, `LONGEST_NANOS`, `RECENT_NANOS`
- `Aggregator`: `LEAST_LEFT_NANOS`, `TURN_NANOS`, `LONG_TURN_NANOS`
- `TileMessage`: `SMALL_SHARES`, `ASK_AGAIN_NANOS`, `SMALL_BUCKETS`, `SMALL_PARTS`, `SMALL_CORNERS`, `FAR_BEHIND_NANOS`
- `QueryGateway`: `MAX_READS`, `HEAP_BYTES_A_SHARE`, `MOST_SHARES`, `RESTART_NANOS`
- `LocalCuts`: `APPLY_NANOS`, `ROUND_NANOS`
- `QueryLoops`: `BRIEF_NANOS`
- none in `ReadServer`, `RegionRoom`, `ShortPath`

## Retrying, and choosing a node

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 32 | A batch that is overtaken goes to another stream | `Dispatcher.isOvertaken` | |
| 33 | So does one that is stuck, unless the others are as slow | `Dispatcher.isStuck`, `Dispatcher.othersMayBeQuick` | |
| 34 | A batch that cannot be committed in time is withdrawn | `Dispatcher.isOutOfTime` | |
| 35 | After trouble a gateway asks for credit before it sends rows | `Dispatcher` | |
| 36 | A slow stream gets single batches until it is quick again | `PrefixChooser` | |
| 37 | A silent peer is probed and given up, after a time that adapts | `Peers`, `ProbeTimeout` | |
| 38 | A read goes to the replica that would begin soonest, and avoids one that failed | `ReplicaChooser` | |
| 39 | Times that the hot index has dropped go to the keeper, unless it is much later | `ReplicaChooser` | |
| 40 | Another replica is asked if one is silent, lacks the tile or is a second behind | `Scatter.needsAnother` | |
| 41 | Another is asked if one is behind, full or later than usual | `Scatter`, `ReplyTimes` | |
| 42 | Those second asks come out of one budget | `RetryBudget` | |
| 43 | A query that has waited 1.5 s needs no budget | `Scatter.isLastChance` | |
| 44 | A stuck query starts again at a newer cut | `QueryGateway` | |
| 45 | A query whose replicas were only busy gets 429, and otherwise 503 | `Scatter.isOnlyBusy` | |
| 46 | A replica pulls slices that are late | `Puller.isLate` | |

Named constants:

- `Dispatcher`: `PROBE_NANOS`, `LULL_NANOS`, `TIMEOUT_NANOS`, `WARY_NANOS`
- `PrefixChooser`: `PROMPT_IN_A_ROW`
- `Scatter`: `BRIEF_NANOS`, `LOOK_GAP_NANOS_A_SHARE`
- `ReplicaChooser`: `AVOID_NANOS`, `NOISE_NANOS`, `PIECE_NANOS`, `KEEPER_NANOS`
- `Puller`: `GRACE_NANOS`, `OWN_TIMEOUT_NANOS`, `GRACE_NANOS_PER_BYTE`, `TIMEOUT_NANOS`, `MAX_CHUNKS`
- `Peers`: `PROBE_AFTER_NANOS`, `PROBE_AGAIN_NANOS`, `DEAF_NANOS`, `FORGET_NANOS`
- `RetryBudget`: `MOST`, `FOR_EACH_REQUEST`, `FOR_EACH_SECOND`
- `ReplyTimes`: `MOST_NANOS`
- `ProbeTimeout`: `MOST_NANOS`, `HALF_LIFE_NANOS`

## Sharing cores

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 47 | The feed, folding and a small node's builds come first in the kernel | `SharePolicy` | |
| 48 | While searches wait, large queries, folding and builds are held to their weights | `CoreShare`, `SearchQueues.isCrowded` | |
| 49 | The weight of folding rises with its oldest task's age | `SharePolicy` | |
| 50 | So does that of builds | `SharePolicy` | |
| 51 | Builds stop giving way once unsealed rows pass three fifths of their share | `Stores.hurryBuilds` | |
| 52 | A client loop searches for as long as its sockets took, and takes older searches from others | `SearchQueues` | |
| 53 | Copies have a fixed pace | `CopyPace` | no |

Named constants:

- `SharePolicy`: `NICE`, `LAST_NICE`, `SMALL_WEIGHT`, `LARGE_WEIGHT`, `FOLDING`, `BACKGROUND`
- `CoreShare`: `PAUSE_NANOS`, `SLICE_NANOS`, `LONGEST_SLICE_NANOS`
- `SearchQueues`: `TURN_NANOS`, `CROWDED_NANOS`, `CROWDED_FOR_NANOS`, `LONG_NANOS`
- none in `CopyPace`

## Sharing among clients

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 54 | Bodies and replies lease heap, and each client leaves some free | `MemoryBudget` | no |
| 55 | Clients take turns at the pools | `FairWork` | no |
| 56 | A token has a rate | `RateLimit` | no |
| 57 | Parts and search time count against that rate, and its 429 comes late | `Permit` | no |
| 58 | Connections are shared out, and the client with most loses one | `ConnectionLimit` | no |
| 59 | New sockets wait in the kernel while closing lags | `SocketLimit` | no |
| 60 | Unread replies and stalled requests are evicted for their buffers | `HeldBuffers` | no |
| 61 | Pipelined requests give way after four | `Connection` | no |
| 62 | A slow watch skips ticks or is dropped | `Watch` | no |
| 63 | Watches are shared out | `WatchLimit` | no |

Named constants:

- `Connection`: `REQUESTS_A_TURN`
- `Permit`: `PARTS_A_REQUEST`, `SEARCH_NANOS_A_REQUEST`, `REFUSAL_MILLIS`
- none in `MemoryBudget`, `FairShares`, `FairWork`, `RateLimit`, `Eviction`, `ConnectionLimit`, `HeldBuffers`, `Watch`, `WatchLimit`, `SocketLimit`

## Starting

| # | rule | where | in the scenarios |
| --- | --- | --- | --- |
| 64 | A node that is not ready holds only a few queries for each core | `NodeService` | |
| 65 | It is ready once it has kept up with its early clients | `EarlyClients` | |
| 66 | It first rehearses its peers' searches | `Rehearsal` | |
| 67 | The compiler then comes after the queries | `Scheduler.putCompilerLast` | imitated |

Named constants:

- `EarlyClients`: `CALM_NANOS`, `LONGEST_NANOS`
- `NodeService`: `READY_CHECK_NANOS`, `STUCK_NANOS`, `EARLY_QUERIES_A_CORE`
- `Rehearsal`: `SHARE_OF_SEARCHES`, `SHARE_OF_CORES`, `GOOD_ROUNDS`, `LONGEST_NANOS`, `ROUND_NANOS`
- `SearchSamples`: `SPAN_NANOS`, `MOST_SEARCHES`, `DETAILS_A_SEARCH`
