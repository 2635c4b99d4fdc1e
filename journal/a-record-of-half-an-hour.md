# A record of half an hour, and of erasing with each other feature

## The problem

[The last record](a-record-of-erasing-and-returns.md) left three gaps. None of its runs passed five minutes, and most had small thresholds. None had Kafka, or a loss of power.
And it counted answers that were right beside an erasure, without asking whether the erasure had touched them.

Since then old hours are shipped between replicas, slabs stay in parts under a short retention, and a round asks other voters first.

## The method

It is the same recorder and checker, which share no code with the project. These were added:

| addition | why |
| --- | --- |
| An answer counts for erasing only if an erased reading would have been in it, and for lifting only if it holds a match that was written after a lifting | the first run had 11 liftings, and they changed **three** of its 20,000 answers |
| Some sensors are erased wholly. Their ids are sought in each node's folder and log before the erasure, at `done` and at the end, and in the repository after `--rewrite` | a search that never finds anything proves nothing. The first search of the repository found 2 of the 78 ids that had to be there, since objects are compressed. It now unpacks them |
| A real broker feeds a dataset. The ingest is killed every 8 to 25 s, and mostly starts again under a new group | that replays the topic across erasures and liftings |
| All nodes die with an erasure pending. `recover` reads one folder, and then two beside one from before most erasures. Each file is restored under a fault | |
| `recover` reads a folder that was frozen in the midst of its work | it must read slabs whose first parts have expired |
| Bytes change in a running node's newest files, and one is deleted | |

Of 264 doctored answers the checker caught 260. The other four could only be bounded, or not be judged. It also caught an erased row that was planted in six exports of the Kafka feed.

## Results

**No loss and no wrong answer was found.** All but the second in this table ran on loopback, on six cores that other work shared.

| build | what it stressed | seconds | rows, in millions | exact answers | erasures, lifted |
| --- | --- | --- | --- | --- | --- |
| bd5dd829 | default thresholds on nodes of 1200m, a retention of 11 minutes, 14 faults and 9 floods. Over 1,000 joins, 18,000 bins dropped from the pool, and 3,000 loaded again | 1,860 | 39.8 | about 130,000 | 8, 6 |
| bd5dd829 | five machines: a partition of two from three, a loss of power on all, and one on the leader | 420 | 2.3 | 15,340 | none |
| bd5dd829 | Kafka, backups and `recover` | 150 | 0.9 | 20,248 | 123, 11 |
| fb658af7 | old hours of 20 s, of which 91 were shipped; damage, backups and `recover` | 240 | 2.2 | 11,182 | 75, 13 |
| a9d0189e | four nodes, drains and floods; erasures under a retention | 270 | 2.8 | 27,789 | 55, 23 |
| 71d3e3a0 | slabs of many parts under a retention of 50 s, nine crashes, files and `recover` | 380 | 5.7 | 11,502 | 10, 1 |
| 07886cbb | shipped hours again, with an export through each node | 200 | 2.4 | 19,817 | 26, 9 |
| 4783d254 | five nodes: 24 partitions, pauses and kills, some in floods | 250 | 4.2 | 43,929 | none |
| c030992b | Kafka in 11 groups, and killed runs of `backup` | 200 | 1.2 | 7,887 | 28, 6 |
| 56f9d96a | begun on 0.5.1, and upgraded under its feed | 220 | 1.8 | 8,236 | 32, 13 |
| 56f9d96a | the last change to the product: floods with kills and partitions, two restarts of all, a retention of 50 s | 200 | 5.9 | 44,366 | 12, 3 |

Half of the long record's answers, and most of four others', came in floods. In the worst record, under 3% of the answers could only be bounded or not be judged, for writes in doubt or a moving horizon.

An erasure and a lifting each changed exact answers of every kind: with tags, under a retention, with `sensor=`, of `sensors`, `with=sensors`, percentiles, regions, grids, pieces, watches and exports. For erasures, each kind also had such answers during a fault.

64 wholly erased ids were sought, and nearly all had been found before. None was on a ready node at `done`, or at the end in a dataset that had its erasure. For 40 of them the repository was unpacked too, and had none.

| seen | cause |
| --- | --- |
| A cut-off machine answered one query | it began within 30 ms of the partition, and the clocks differed by more. The next 868 requests were refused within 3.7 s |
| Erased ids were on the disks at the end of one record | only in datasets that the rig had just restored from files older than those erasures, as [the manual](../docs/erasing.md#backups) warns |
| Five of one record's 123 erasures were still pending 150 s after the feed | the log shows them done a minute later. The rig's own queries probably kept their slabs in use |
| 98 offers of an old hour were refused, and 91 taken | mostly during restores, whose hours were regrouped while they still grew. With that changed, it was 14 and 54 |
| One refusal had equal counts of rows, and another digest | **not explained.** Each replica may have left out as many rows, but others. Replicas that differ would look the same, so a later record exported through each node, with tags. They agreed, and no such refusal came again |
| Sound nodes gave 429 or 503, and a few exports took over 12 s | floods, cold nodes, and a machine with up to six runnable threads for each core. None was traced |

## The changed tests

| test | against the old one |
| --- | --- |
| `RoomComesBackTest`, `TwoFullDisksTest` | stricter |
| `LostStampTest`, `HomesHeaderTest`, `RegroupingTest`, `ErasingIT`, `DamagedFolderIT`, `FlowQueueTest` | as strict |
| `KeeperTest` | the same assertions and times. It no longer shows that a keeper keeps a read whose reply is lost |
| `CutsAndTagsTest` | **looser.** It excuses the later rows of files that cross an hour's end, up to a quarter, which the new design writes once more |
| `PackedSlabTest` | **looser.** By default it no longer notices vectors on the heap, but for the shapes that `VectorRulesTest` knows. The old form failed by chance |
| the time limits of `ChaosIT` and the known issues' scripts | were raised, and put back since that was looser |

## Not covered

- No speed or time limit was judged, and no feed came near 1 x. The long record is of the code before these changes, and regrouped no hour. Shipped hours ran only with hours of 20 s.
- No counter tells a trim from a join, so nothing shows that a kill fell within one. None of these records was shown to fail with a fix taken out.
- Erasures met no loss of power, S3, write to several datasets, InfluxDB's paths, or wait of many minutes for the hot index.
- Nor were there full or slow disks, wrong clocks, deletions, a change of retention, a repository that 0.5.1 wrote, or more than five nodes.
