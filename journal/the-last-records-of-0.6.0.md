# The last records of 0.6.0

## The problem

No independent record of this release had come near 1 x. [The longest](a-record-of-half-an-hour.md) had 21,000 rows a second, since its checker keeps every row in memory.
So the code that only a full feed reaches with default thresholds was checked by `bench` alone, on about a hundred answers a run.

## The method

| option | verdict |
| --- | --- |
| `bench` supplies the bulk, and the varied recorder runs beside it | The independent checker would see 2% of the rows, in tiles of their own |
| Scan all rows for each answer | 240 million rows a window, so a few thousand answers in the time that there is |
| **A new recorder whose rows follow from their batch, and a checker that makes them again three million at a time** | Chosen: [`experiments/record`](../experiments/record/README.md). It sorts each group along a curve and adds up whole runs, at about 4 ms an answer |

That checker is a small index itself. So it also works out about 120 answers from every row, with no index, and judges one answer in a hundred again with a figure changed.
[The list of promises](the-promises-of-0.6.0.md) says how each is checked.

## The question for separate machines, written before the run

Do the promises hold for 30 minutes at 1 x with default thresholds, through kills, pauses, an empty disk, floods, erasures, a partition and a loss of power?
One machine cannot lose power, and has neither the cores nor the disk for this beside the CI. The smallest cluster is three servers of four cores, and one machine of eight for the load and the check.

## Half an hour at 1 x

The nodes ran the server of 97d2c4e3, with `--memory 13g` and default thresholds. The release differs from it by three lines, which let the first scrub begin before a node is ready.
Each had a virtual AMD EPYC of four cores and 16 GiB, and used about 1.6 of them on average. Their hosts took 4, 5 and 13% of their time. This is one run.

It is not quite the main job. The disk that can lose power has 8 GiB, so the retention was 13 minutes, and a series' windows were 15 s apart. Repeats were up to six minutes old.
Beside the usual queries came about 11 exports, wide totals and questions of sensors a second. A second recorder wrote 2,000 rows a second to two more datasets, and asked 43 questions a second of them.

**No loss, stale reply or wrong answer was found.**

| checked | count |
| --- | --- |
| rows acknowledged | 762 million |
| attempts to write that were left in doubt; refused; had an `earliest_cut` | 22,222; 13,263; 5,419 |
| writes that were given up in doubt | 79, of which 8 count |
| exports of marks, and the marks in them | 11,268; 64 million |
| answers whose form and cut were checked | all, about 3.8 million |
| answers that were judged: a random sixth of the usual and the flood's, and all of the others | **635,073 exact,** 530 only bounded, none wrong |
| of those, wide totals; small exports; sensors with percentiles; one car's | 5,227; 1,973; 1,977; 1,389 |
| doctored answers | 6,305 caught, 61 only bounded, and 3 passed |
| the second recorder's rows; its answers | 3.6 million; 74,578 exact, 13 bounded, 2 not judged |

The sixth took seven minutes on eight cores. The other five were not judged, and the record went with its machine.

The erasure of 40 live cars was done after 13 minutes, through six faults and floods. That is the retention, so answers showed only its refusal of new rows, and probably not its drop. That of 40 cars in old hours took 73 s, through a kill, and dropped rows that were being asked for.
No node ended unasked or logged an error, and at the end all were ready.

### Who was slow or refused

These are the usual queries and the live writes. Times are p50, p99 and the worst, in ms. A fault lasts until its node is ready.

| state | queries at sound nodes | refused | writes there | refused | the struck node |
| --- | --- | --- | --- | --- | --- |
| the first minute, from an empty store | 18, 443, 949 | none | 75, 1,501, 2,284 | none | |
| calm, 19 minutes in all | 9, 83, 742 | none of 2,277,516 | 42, 178, 850 | none | |
| a crowd | 8, 72, 805 | none | 39, 174, 1,030 | none | |
| a kill | 6, 21, 61 | none | 34, 117, 456 | none | ready 46 s after its launch |
| a kill in the crowd | 9, 46, 220 | none | 42, 169, 898 | none | 44 s |
| a pause of 8 s | 15, 142, 191 | none | 48, 346, 525 | none | ready at once |
| a return with an empty disk | 8, 30, 90 | none | 41, 190, 375 | none | 52 s, with 4 GB to copy |
| the leader is cut off for 14 s | 11, 54, 116 | none | 48, 291, 454 | none | no answer; each refusal within 3.6 s |
| the leader loses power | 16, 71, 186 | none | 69, 270, 677 | none | 45 s |
| a node is away for 70 s | 19, 129, 524 | none | 86, 329, 706 | none | 45 s |
| 3,000 clients flood with dear queries | 63, 1,366, 1,584 | 42% | 70, 186, 282 | none | |
| the same with a kill | 27, 369, 1,698 | 54% | 95, 385, 896 | none | 46 s |
| 400 clients flood with rows, of which 1.4 million a second are stored | 67, 1,238, 1,715 | none | 667, 1,457, 1,681 | 9% | |
| a flood of late rows, and a pause in it | 39, 685, 1,499 at most | none | 124, 1,440, 1,913 at most | 3% | |
| queries and rows flood together | 93, 1,807, 2,337 | 24% | 446, 1,691, 2,214 | 28% | |
| all lose power | | | | | see below |

A flood shares its token and dataset with the usual queries, so those are refused alike. The refusals are of attempts, and each live write was acknowledged in the end.

**What fell short:**

| seen | against | what was done |
| --- | --- | --- |
| In calm, one query in a thousand took over 200 ms, and the p99 was 83 | the brief's 200 ms for each, and the 50 of a load that is held | Not traced. The hosts, and the exports of up to 290,000 marks, may both be causes |
| In the first minute 7% of the queries took over 200 ms | "it takes a heavy load as soon as it is ready" | It is the known `faults-at-full-load`, but lasted a minute and not ten seconds |
| After the loss of power on all, the first answers came about 14 s after the launch. Queries got 429 for 46 s more, and the nodes were ready after 56 to 67 s | the known issue said 10 to 20 s for queries | The known issue now says a minute |
| A returning node was ready only after 44 to 52 s, so its warm-up seems to have run to its limit of 40 each time. In four of six returns, it refused queries or let writes time out for up to 5 s after it had begun to take requests. One refusal took 5.6 s | the known issue said about 20 s | It now says up to 50, and that the node may refuse |
| A flood of rows made a quarter of the queries take over 200 ms, and live writes got 429. The recorder also passed over 3,500 queries, since 6,000 were open | the known issue said a few in a hundred | It now says this. The recorder makes the flood's rows too, so some of the delay may be its own |
| Sound nodes closed about 30 of the usual requests' connections with no reply, and 1,400 of the last flood's | | Probably the limit of five idle minutes: each came as a burst reached long unused connections, which the recorder does not test first |

## Smaller records, as the changes landed

These ran on loopback, on eight cores that other work shared, at a load of 50 to 170. So their times and refusals say nothing. **None found a loss or a wrong answer.**

| build | recorder | what it stressed | seconds | rows, in millions | exact answers |
| --- | --- | --- | --- | --- | --- |
| e818a358 | varied | old hours of 20 s, 46 erasures, backups, and an export through each replica | 240 | 2.9 | 10,254 |
| e818a358 | full, 0.1 x | default thresholds; a kill, a pause, an empty disk and floods | 150 | 9.9 | 30,867 |
| 2c7db116 | varied | sensors in pages: floods with faults, a restart of all, backups | 240 | 3.6 | 14,585 |
| 09d80e98 | full, 0.15 x | the same code on nodes of 2g, so short of cores that over 20,000 writes were refused | 190 | 12.8 | 63,101 |
| 350f1c24 | varied | five returns past a buffer of 8 MB: the copier or its source is killed, bits flip in the old files, or the disk has room for half of the tiles and 30 MB | 330 | 2.7 | 8,632 |
| 28897f43 | varied | four nodes, old hours, a drain and floods | 200 | 2.9 | 27,598 |
| a1571120 | varied | five nodes with the savings for large clusters: partitions, pauses and kills | 200 | 1.7 | 15,277 |
| bf57f2eb | varied | tiny thresholds, damage, backups and `recover` | 130 | 0.8 | 42,502 |

One record reported erased ids in the nodes' files. The mistake was in its options: the ids were erased from two datasets of three, and were found only in the third one's tile and in the buffer.
In another, three erasures were still pending when the recorder stopped waiting. The log shows them done within two minutes of their start.

**The refused digest did not come again,** in 105 hours that were taken and 13 that were refused, all for their counts. Reading `TakenHour` gives a way to it, which was not staged. An hour's sources leave out the rows that are not yet in files, and those differ by replica.
The taker adds its own late rows until the counts are equal, and then stops. So if it also lacks a few of the peer's rows, it can end on equal counts of other rows. It then rewrites the hour itself, which is safe.

## Does the new checker catch a bug?

Three of the simulation's planted bugs were put into real nodes, each for 40 s at 0.05 x with one pause.

| bug | outcome |
| --- | --- |
| `pin-a-cut-not-yet-reached` | caught: 125 of 3,743 answers were wrong |
| `share-a-future-past-its-round` | caught: 10 cuts went back |
| `count-a-share-twice` | **not caught.** Each of three nodes holds every tile, so a share is probably seldom answered twice. Nothing shows that the bug ran |

Of 969 doctored answers in the two small full records, 940 were caught and 23 only bounded. Six passed as exact, presumably since another choice among the writes in doubt gives the changed figure. So an exact answer proves less in the seconds after a fault.

## The changed tests

| test | against the old one |
| --- | --- |
| the simulated `Fleet`, and so `noJoinCostsAQuery` | The old one asked a node that had no process yet. The new one asks from the join on, as the manual promises. A node that never joins still fails the count of tiles |
| `slowMessagesCostNoRows`, `DelayedRowsTest`, `LastCopyTest` | stricter |
| `SlabWayTest`, `HeldRowsTest`, `UnsavedSensorsTest`, `WholeDownloadTest` | as strict |
| `SlowCopyTest` | It lost a mark when the count of copies changed its meaning. It still demands that no file is fetched twice |
| `aFeedIsHeldOnceItOutgrowsTheMemory` | A change made the simulated probe 11 times cheaper, where a steady feed gains two. That was **looser,** and was taken back, so the known issue stays |
| `ClosedTilesTest` | One new case went with the change that it tested, which was taken back |

## Not covered

- No old hour of the full feed was rewritten, and it had no tags. Only the small feed had old hours.
- No record had slow or full disks at 1 x, wrong clocks, TLS, deletions, Kafka, or more than five nodes.
- No record can count the copies of a write. The loss of power on all shows only that one copy of each was synced.
- The varied recorder did not run on the last change to the search for repeats. The half hour did, but its repeats were mostly of rows in memory.
