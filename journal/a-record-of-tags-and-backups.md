# A record of tags and backups

**The question.** Tags, sensors, percentiles, folds and repositories are new. So are the formats of slabs, heads and snapshots, the search for repeats, and the rules for retries, placement and overload.
Do real processes keep the promises? This check was made apart from the writing of that code, through HTTP, the commands and the manual. Reading the repository's code suggested finds 1 to 4.

## The promises, and what checked each

Those of [the last record](a-record-of-the-new-store.md) that a record shows were checked again: every request and reply is kept while nodes fail under load, and every answer must equal a scan at its cut. These were added.

| promise | check |
| --- | --- |
| A resend with other tags counts once. The earliest cut's tags win, and within a cut the lowest | Each send draws one of three sets of tags, and 2,060 batches got several. Where the replies leave the winner open, the last export must show a possible one, and all other answers must agree with it |
| Older readings have null for a new tag | Tags are declared and then extended under the feed |
| `where`, `with=sensors`, percentiles, folds and one sensor's export are exact | They are mixed into the queries, regions, watches and exports, and computed by brute force |
| A write that got 429 stored nothing | 391 got it, and their rows may be in no answer unless they were sent again |
| A repository gains every reading, and holds one cut | Backups run throughout, and some are killed. The newest, and mostly an older one, are restored into a cluster of another size and compared row by row, with tags. Datasets with a retention may have extra expired rows there |
| Older folders open whole | All nodes of 0.4.1, or of 12879983, stop under the feed and start on the new build |
| The manual's rules for tags and folds | **Plain**: known answers, bad parameters, and a year of readings with all 16 bits of tags, folded in seven zones round their clock changes. It asks after a drain, a restart and a restore, and restores periods, into tags of another order, and through Parquet |
| A restore names damage, and `--keep` outlasts a retention | **History**: six damaged objects, three backups at once, changed retentions, older folders and a move |
| Limits give refusals, an export outlives a node, and 1% more uploads under 3% | **Large**: 2.4 million rows on three nodes of 512m, with 18 oversized questions at once. Nodes are killed and paused amid exports. A backup, its S3 server and a restore are killed |

**The checker sees falsehoods.** Of 21 planted in the record of seed 6, six of them new, it caught 20 from a tenth of the answers. It caught the last, a range of values that was moved by a millionth, once it read them all.

**Waiting times were not judged.** Two clusters, their clients, the backups and the checker shared three cores of a busy machine. "Slow" means that a reply took over 5 s, or that a sound node refused some requests, if only because tags had just changed.

## Finds

| | what happened | afterwards |
| --- | --- | --- |
| 1 | After a retention was lengthened, `backup --keep 400d --full` dropped the hours that only the repository had, and exited with 0 | Fixed in 3afaceb0 |
| 2 | A retention was set and lifted between two backups. A restore brought the dropped readings back | Fixed in 3afaceb0 |
| 3 | A dataset was deleted and made again before a restored cluster's first backup. A restore gave it the old readings | Fixed by 191371a6 |
| 4 | A cluster went back to older folders, and its cut then passed the last backup's. The next backup exited with 0, and lacked the rows written below that cut | Fixed by 191371a6 |
| 5 | A killed node of 1g was still catching up 150 s after its restart, and the status warned of nothing. It was 101 s behind in one run, and 16 s in the other | Open. Its cores were shared with another cluster. Without that, seed 10 healed in 11 s. It catches up at a low priority, which is the likely cause, but that was not shown |

No cluster lost an acknowledged reading or gave a wrong answer.

## Recorded runs

Nodes have 768 MiB unless the table says otherwise, and take 4,000 to 10,000 rows a second. Only the faults that a run reached are listed. Breakdowns are the answers with sensors or percentiles.

| seed | commit | nodes, thresholds and faults | writes | exact | bounded | breakdowns | exports | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 904096a6 | 3, 1g, default: one kill | 3,438 | 5,040 | 141 | 1,718 | 639 | answers held; slow; **find 5**; no restore |
| 2 | 904096a6 | 3, tiny, wild: kill, pause, empty disk; S3 | 2,234 | 3,768 | 172 | 1,121 | 505 | answers held; slow; no restore |
| 3 | 904096a6 | 7, 512m, tiny: kill, drain, pause, empty disk | 2,759 | 3,069 | 104 | 1,160 | 522 | answers held; slow |
| 4 | a50e3c47 | 3: upgrade from 0.4.1, empty disk | 2,468 | 2,986 | 99 | 536 | 433 | answers held; slow |
| 5 | a50e3c47 | 3, 1g: upgrade from 12879983, kill, all killed | 2,378 | 3,746 | 108 | 586 | 534 | answers held; slow |
| 6 | fb77f8f8 | 3, tiny, wild: kill, pauses, all killed, empty disk, partition; S3 | 2,027 | 3,007 | 77 | 1,079 | 519 | answers held; no restore |
| 7 | fb77f8f8 | 7, 512m, tiny: drains, pause, two killed, empty disk, join, all killed | 2,605 | 3,496 | 116 | 1,292 | 603 | answers held; slow |
| 8 | fb77f8f8 | 3, 1g, wild: power losses | 1,279 | 2,101 | 88 | 807 | 356 | answers held; slow |
| 9 | fb77f8f8 | 3, small buffer: floods, stalled merging, bad links | 2,517 | 3,219 | 92 | 1,145 | 603 | answers held; slow |
| 10 | 1037ff97 | 3, 1g, default: one kill; S3 | 2,629 | 3,676 | 170 | 1,272 | 611 | answers held; slow; **find 5** |
| 11 | 1037ff97 | 7, 512m, tiny, wild: kill, pause, drain, all killed | 1,689 | 2,982 | 177 | 1,045 | 537 | answers held; slow |
| 12 | 1037ff97 | 3: upgrade from 0.4.1, all killed | 1,115 | 1,564 | 28 | 266 | 237 | answers held |
| 10 | 1037ff97 | seed 10 with no other cluster on its cores | 1,593 | 1,880 | 57 | 544 | 346 | answers held |

## The other runs

| commit | run | result |
| --- | --- | --- |
| a50e3c47 | history | **finds 1 to 3** |
| a50e3c47 | history, with one large write after the older folder | **finds 1 to 4** |
| 1037ff97 | history | all 20 checks held |
| a50e3c47 | plain | 86 held. The one of Parquet failed on the script's own wrong command line |
| 1037ff97 | plain | all 87 held |
| fb77f8f8 | large | all 16 held, but its regions named a wrong tag and got 400 |
| 1037ff97 | large | all 16 held. A fold of 400 days over 20,000 regions got 429 even when asked alone |

## Wrong guesses, and what was not tested

- The checker first called seeds 1 to 5 wrong, by three faults of its own. It expected tags on a write that shared its cut with their declaration, though the two requests overlapped. It required rows of unknown tags in filtered exports. It added a fold's values without sorting them by slot. It was mended, and the same records were checked again.
- Seeds 1 and 2 had no restore because the rig misread the backup's output, and seed 6 because it asked for two founders.
- The first try at find 4 wrote single rows and held, presumably since a scan also gives some rows from before its cut.
- The random runs found none of finds 1 to 4. Each took a few of an operator's steps in one order, and no fault.
- Erasure was not in these builds. Nothing ran at Kestrel's rate, with tokens or TLS, on nodes above 1g, or against Amazon's S3. The limits of 20 and 100 million readings, and an object of 256 MiB, were not reached.
