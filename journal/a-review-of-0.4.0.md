# A review of 0.4.0

Someone who wrote none of it read the riskiest new code, and every test that was changed or removed since d2997fd.
The attack on [the ledger of two](a-ledger-of-two.md#an-attack-on-the-argument) is in that entry.

## The short path

No breach of P2, P3 or P4 was found.

| suspicion | why it holds |
| --- | --- |
| A query shares a round that has begun | The shared future is taken away on the main loop, before the round notes its floor or asks anyone |
| A round ends inside the view's listeners, and pins a replica that has not yet been told of the cut | `RunningNode.advance` is registered before `Freshness`. Pinning is now a direct call, so this order matters |
| The map is newer than the cut | `mapAt` refuses once a dataset or horizon has changed. A tile that has shrunk or is younger than the cut gives no pin |
| Retention trims a replica between two pinnings of one cut | The kept box and the version are taken together, and the box shrinks first |
| A search that is broken off has added some shares | The gateway plans again, which clears the totals |

## The hot index

No unsafe read and no wrong total was found. Boxes, grids and regions all enter through `HotVersion.aggregate`, inside one epoch.
The time of a drop is published before its blocks are retired, and read after entering. A rebuild's slabs change hands by one
compare-and-set. Bounds and extremes that the writer widens are used only as bounds.

A run on real threads, with a pool that overwrites what is freed, compared 77,868 sets of questions with brute force. Slabs were
dropped during 3,660 of them, and the indexes reached back 2,548 times. All were exact.

No test had made sure that a search is overtaken or broken off. `InterruptedSearchTest` now does both where a search gives way.
Without the epoch it crashes the JVM, which the list of planted bugs cannot record.

## Changed tests

| change | verdict |
| --- | --- |
| `NoLeaderTest` asks whether writes are full by dataset | **Weaker**: it named a dataset that it never writes. It now asks for all |
| `BackfillPaceTest` removed | **Weaker**: nothing tested that history gives way to queries, or that it never stops. `WriteCreditTest` now does, with the old floor, and two planted bugs |
| `WriteWindowTest` removed | **Weaker** in two cases: a lone large write, and writes that fail or are cancelled. They are now `AdmittedWritesTest`. Deadlines are no longer out of order, and the rest is in `WriteCreditTest` |
| `RefusalPaceTest` removed | **Weaker**: nothing tested that a refusal comes late. `WriteTest` now does |
| `QueryQueueTest` became `LoadShedderTest` | **Weaker** in one assertion, the reported wait, which is back. The stalls are stricter, and the rates and limits are the same |
| `CutPaceTest`, `WriterRoomTest`, `SlownessTest` removed | Their mechanisms are gone. What they were for is tested on whole clusters, with limits on latency |
| `RehearsalTest` and the store's warm-up test removed | **Weaker**: nothing tested that the stand-in serves any write or query. `ThreeNodesIT` now does, beside the order and that nothing is left |
| `ColdNodesTest` became `IdleNodesTest`; `ScratchEnvTest` | As strict for what remains. The limit of 2 s stands |
| `ConnectionTest` sleeps where it waited for a call | The same assertions. It would miss its case only if the server's loop stood still for 200 ms |
| `FullDiskTest`, `brimming-disk` | Stricter. The old assertions remain, for two full machines and a lone node |
| `ThinCopiesTest`'s page size, `SlowExportsTest`'s tails, `PairTest`'s snapshots | As strict. Each setting only brings about the case, and the assertions are the same |
| `DurabilityTest`, `RepairTest`, the simulation's `Holder` | As strict: every byte is still verified, by another call |
| The simulation and `chaos` wait for `unchecked_tiles` | The same deadline for more. But the next disk fault now waits for a scrub, where readiness was enough. The guarantees now say so |
| One deadline for a lost machine; a restart among the last two | Stricter |
| `StoreTest` with no hot index; `DamagedPagesTest`'s new case | As strict. The index hides segments from queries, so a test of those needs `hotBytes` 0 |
| `RestartedReadsTest` | As strict: a share is still done before the one that is spoiled |
| Small searches have two cores in the simulation | No older test gains. Their searches cost over 5 ms, and so still share one core |
| `PlainRowsTest`, `RoundTripTest`, `OpenApiTest`, the page's test of origins | As strict. Each format still gets about 2,800 damaged texts, for 2,667 |
| `StoredFormatTest` refuses an extra field in a message; `PiecesTest` | As strict, for the new rule that all nodes run one release |
| `chaos --skew` is 0.5 s by default | Stricter. At 1 s, twice the skew was more than the least step of a horizon, which excused any fall |
| The simulation excuses a falling horizon only by voters' clocks | Stricter: it counts a subset of the clocks that it did |
