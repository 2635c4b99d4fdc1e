# The promises of 0.6.0

This lists what the brief and the manual promise, and what checks each. It was made from those pages alone, by a reader who wrote none of the product. [The last records](the-last-records-of-0.6.0.md) say what held.
The list for 0.5.0 had a row for each sentence, and about a thousand rows. Here a row is what one check can break.

Two recorders share no code with the product, with `bench` or with `chaos`:

| name | sends | checks |
| --- | --- | --- |
| **full** | the whole 1 x, with floods, a crowd and two erasures: [`experiments/record`](../experiments/record/README.md) | every write and every reply's cut, and as many answers as its time allows |
| **varied** | up to 20,000 rows a second, with tags, every kind of question, a retention, erasures, Kafka and backups: [described here](a-record-of-half-an-hour.md) | every reply, by brute force |

Both give each write one more row, its **mark**, and export the marks several times a second. So they know at which cuts each write counted, also one that got no reply.
A test is named for its subject. That is no claim that it covers every word of its row.

## The brief

| promise | how a record checks it | tests |
| --- | --- | --- |
| An acknowledged reading is on 2 of 3 replicas | **It cannot count copies.** It sees only that nothing is missing after a disk is emptied, or all lose power | the simulation's audit, `SyncsIT`, `ThinCopiesTest` |
| It survives any one machine's crash, pause or restart | full: each export of marks has every write that was acknowledged at or before its cut, up to the last one from each node | `SimulationTest`, `ChaosIT` |
| A query includes every write that was acknowledged before it began | both: a reply's cut is at least the highest that any reply had given when it was sent, and the answer is exact at that cut | the same |
| Each answer counts each reading once, and equals a scan of one cut | both: count, sum, minimum, maximum and average against the rows made again, with rows and whole writes sent twice | the same |
| That holds while cells split and merge workers crash | full: a node is killed while a third of the cars are in one district | `MergeDrillsTest`, `forty-crashing-workers` |
| An unacknowledged reading counts wholly or not at all | both: an answer must be the sure writes and some whole ones in doubt, in agreement with the marks | `SimulationTest` |
| A node cut off from its majority refuses | both: no 200 to a request that began and ended within the partition | `ChaosIT`, `NoLeaderTest` |
| Merge lag never changes a result | full: answers during floods of rows, and while a node catches up | `StoppedFoldingTest`, `merge-lag-refuses-queries` |
| 400,000 readings and 2,000 queries a second, each answered within 200 ms | full: rates, times and refusals, for each state of the cluster. **The manual promises only percentiles** | `bench` |
| Ten minutes, sliding each minute | full: a tenth of the queries are series of ten windows, 15 s apart | `QuestionPropertyTest` |
| Up to 1,000 nodes | not by these records | `ManyMachinesTest`, and [the runs](thirty-machines-at-24-times.md) |
| Summaries for covered cells, a buffer by random prefix, splits by size, and Java | no client can see these | `HotIndexTest`, `WalkTest`, and the `stats` of an answer |

## Guarantees that always hold

| promise | how a record checks it | tests |
| --- | --- | --- |
| A write is in no answer below its `cut`, or its `earliest_cut` | both: by the marks, and by exact answers | `EarliestCutTest` |
| A write in doubt that has begun to count does so for good | both: no mark comes and goes | `SimulationTest` |
| A write that got 4xx, 429 included, stored nothing | full: floods give writes up after two refusals, and their marks must never show | `WriteBudgetTest`, `ChaosIT` |
| `accepted`, `expired`, `erased` and `missing` add up | both, but for `missing` | `WriteTest`, `SeveralDatasetsTest` |
| A bad row gets 400 with its line, or is the only one skipped | not by these records | `WriteTest`, `ChaosIT` |
| Cuts never go back, and all nodes agree at one cut | both: every reply. Varied also compares equal questions at equal cuts | `SimulationTest` |
| A 404 and a fresh status are as fresh as any answer | varied, for erasures | `StaleStatusTest`, `ChaosIT` |
| A node with an old, empty or damaged disk catches up first | both ask such a node from its launch on. Only varied has old and damaged ones | `ComingBackTest`, `HarmedFilesTest`, `VoucherIT` |
| A node with no majority refuses within 5 s | full: the longest refusal of the node that is cut off | `ChaosIT` |
| A failed export never looks whole | both: each export that ends well has exactly its rows | `BrokenExportTest`, `ExportFailoverTest` |
| Every answer names one cluster. An error has a code and a cause, and a 429 `Retry-After` | full: every reply | `ClusterHeaderTest`, `ChaosIT` |
| A second process on a copy of a folder answers nothing | not by these records | `CopiedFolderTest`, `NamesakeTest`, `IdentityIT` |
| A retention drops exactly what lies before its horizon | varied: against the listed horizons. Full: nothing after it goes | `RetentionTest`, `NothingElseDropsRowsTest` |
| A deletion happens at one cut. A late or failed command undoes no later one | not by these records | `AdminCommandsTest`, `AdminCutIT` |
| An erasure takes exactly its matches at its `drop_cut`, and refuses them until it is lifted | both, and varied lifts some | `ErasuresTest`, `ErasureRulesIT` |
| Once it is done, no running node's files have them | varied: searches the folders for the ids | `ErasingIT` |
| None returns through a crash, an older folder, `recover` or a repository | varied | `ErasedBackupsTest` |
| A backup holds one cut, and a killed one harms no other | varied: restores are compared with the rows at their cuts | `BackupModelTest`, `RepositoryIT` |
| `--keep` holds, a repository has one history, and damage is named | not by these records | `ArchiveTest`, `OneHistoryTest`, `DamagedObjectsTest`, `LostBackupsTest` |
| All of that under slow or full disks, wrong clocks and false syncs | not by these records | `FullDiskTest`, `SlowMachineTest`, `WrongClockTest`, `UnsyncedChunksTest` |

## While machines are at fault, or the load is too high

| promise | how a record checks it | tests |
| --- | --- | --- |
| With one at fault, the others answer every query. The manual excepts heavy load | full: refusals and times of the nodes that were not struck | `FailoverTest`, `DeadReplicaTest`, `one-fault-under-load` |
| They go on acknowledging writes, though one may get 503 or 429 | the same | `FailoverTest`, `SlowMachineTest` |
| No node exits because of another, the network or a file | both: a node that ends unasked is noted | `OwnFilesTest`, `ChaosIT` |
| When the faults end, all become ready, with three copies of each tile | varied: the status after each fault. Full: `/readyz` | `HealingTest` |
| A starting node takes requests once it has joined, and is ready once warm | full: the struck node's replies, and its time to be ready | `ReturningNodeTest`, `WarmUpIT` |
| After 20 s the ledger goes on with two, and the third votes again when it returns | full: one node stays away until it is given up | `PairTest`, `GivingUpTest` |
| After a loss of power on all, starting them is enough | full, on separate machines | `SimulationTest`, `slow-after-power-loss` |
| Past its size a cluster gives 429 or 503, and answers stay exact | both: floods of queries, of rows and of late rows, also with a fault | `BusyQueriesTest`, `CollapsesTest` |
| An export or a backup outlives a node that feeds it | varied | `ExportFailoverTest`, `SlowBackupTest` |
| Five members bear the loss of two, and three zones that of one | varied, in earlier records | `FiveVotersTest`, `ZonesTest` |
| Only `accept-loss` gives readings up, and only those that it names | not by these records | `AcceptedLossTest`, `LastCopyTest` |
| A drain thins no tile. `--may-stop` says yes only when that is safe | varied, for drains | `DrainTest`, `MayStopTest` |
| A lone node stops or waits rather than show less. Forks keep apart | not by these records | `DamagedFolderIT`, `TwoForksTest`, `EarlyTrialTest` |

## The other pages

| page | promise | record | tests |
| --- | --- | --- | --- |
| API | boxes include their edges, and windows their start; series, grids, pieces, polygons and watches are exact | varied | `ApiManualTest`, `RegionQueryTest`, `PiecesTest` |
| API | circles to 1 cm, lines to a thousandth of their radius, and local days | | `RegionTest`, `CalendarTest` |
| API | `sensor=`, `sensors` with its last reading and order, and exports | varied; full for one car and for exports | `SensorsQueryTest` |
| API | InfluxDB's paths store the good lines | | `InfluxTest` |
| routing | `where`; a reading keeps its first tags; `with=sensors`, percentiles and folds | varied; full for sensors and percentiles | `RouterIT`, `TagsUnderFaultsTest` |
| loading | text with two meanings is refused, with the option that settles it; one quantity a dataset; a cut export is refused | | `InputRulesTest`, `TwoMeaningsTest`, `OneQuantityIT`, `CutExportTest` |
| feeds, Parquet | several values, Avro, Protobuf and tables give the readings that their CSV would | | `FleetFeedsIT`, `KafkaFormatsIT`, `ParquetIT` |
| Kafka | no record is lost or counted twice, and a gap is reported | varied, in earlier records | `KafkaOffsetsIT`, `KafkaGapsIT` |
| client | after `flush()` each reading is durable or was rejected; status 0 means in doubt | | `BatchWriterTest`, `ClientIT` |
| security | rights, datasets, areas and rates hold on every path; secrets change live; no log has a token or an id | varied, for ids in logs | `RightsTest`, `ScopeTest`, `SecurityIT`, `LiveSecretsIT` |
| reference | each limit works on the smallest node, and no client keeps the others out | | `LimitsIT`, `FairnessTest` |
| operations | it installs, grows and upgrades as written, and every release's folders open | varied, in an earlier record | `ReleaseIT`, `GrowthTest`, `OldFoldersIT` |
| recipes | the examples print what the page shows | | `experiments/recipes/run.py`, which the CI does not run |
| containers, dashboards | Kubernetes, Grafana and Telegraf | | **none,** as the pages say |
| benchmarks, scaling | figures, each with its release | | the journal has their runs |

## Trying the manual

About a hundred commands and requests from the pages that no test runs went to three local nodes: erasing, feeds, dashboards, loading, Parquet, backups, secrets and the reference. Each option and metric that the pages name was sought in the commands' help and in `/metrics`.
Installing under systemd, S3 and Kafka were left to their tests.

| found | now |
| --- | --- |
| The reference's loop for a deletion gave `curl -o /dev/stderr`. If standard error is a file, that **empties it,** as it did this check's own log | it writes `reply.json` |
| The guarantees left `missing` out of the counts that add up | it is named |
| `recover` begins with Java's warning about an incubator module | left |
