# The last checks of 0.5.0

**The question.** Does the release keep the promises of the brief and the manual while real nodes fail under load?
This check was made apart from the writing of the code, through HTTP, the commands and the manual. Nodes, clients and checker shared five cores of a busy machine. The newest code that it covers is dfc72c52.

**No run lost an acknowledged reading or gave a wrong answer.** Some runs refused requests that they owed, and four planted bugs were not caught.

## The promises

A **record** keeps every request and reply, and compares each answer with a brute-force scan at its cut. [An earlier entry](a-record-of-the-new-ledger.md#method) has the method and its words.

| | promise | source | checked here by |
| --- | --- | --- | --- |
| 1 | An acknowledged reading survives crashes, pauses and power losses, and one old or empty disk | brief, guarantees | records, chaos |
| 2 | It is on two disks of three when it is acknowledged | brief | simulation; in records, only through power losses of all |
| 3 | Every later query includes it, and cuts never go back | brief, guarantees | records, chaos |
| 4 | Every aggregate, series, region, grid, piece, watch event and export equals a scan at one cut, and a resend counts once | brief, guarantees | records, chaos |
| 5 | Splits and crashes amid merging change no answer | brief | records with tiny thresholds, chaos |
| 6 | Merge lag changes no answer | brief | simulation only |
| 7 | A write in doubt counts whole or not at all, and then for good. One that got 4xx stores nothing | brief, guarantees | records, chaos |
| 8 | A node without a majority refuses, within 5 s | brief, guarantees | records, chaos; **late in record 107** |
| 9 | Late, early and disordered rows count like any other | API | records: from 25 hours late to hours early |
| 10 | The earliest cut's tags win, and within a cut the lowest. Older readings have null | routing | records |
| 11 | `where`, sensors and their median, percentiles, folds and one sensor's export are exact | routing | records |
| 12 | Retentions and deletions happen at a cut and need their admin cut. Expired rows are counted and stay dropped, and a 404 is fresh | guarantees | records, chaos |
| 13 | A backup holds one cut. A repository gains every reading, and a killed backup harms no other | backup | records, by restoring two backups into a new cluster; chaos, for single files |
| 14 | Replies have their form, bad rows are named, and one cluster answers | guarantees | records, chaos |
| 15 | A second process under a node's name answers nothing | guarantees | chaos |
| 16 | With one machine at fault the others serve, also amid joins and drains, or beside a full disk | guarantees | records, chaos, steps drill; **broken in record 109 and chaos 105** |
| 17 | Five members bear the loss of two machines or a zone, and a pair bears a restart | guarantees | chaos, steps drill |
| 18 | No node exits, damage is repaired, and the cluster heals with no operator | guarantees | records, chaos |
| 19 | No clock affects an answer, and a failed sync stops its node | guarantees | simulation only |
| 20 | What followed 0.4.1's manual works, but for the changelog's steps | changelog | its examples |
| 21 | 400,000 readings and 2,000 queries a second, each within 200 ms, on up to 1,000 machines | brief | not here |
| 22 | A slow machine is left behind; a loss is named until it is accepted; `--may-stop` is safe; a lone node grows | guarantees, operations | not on real nodes |
| 23 | Folders of every release open whole | changelog | not here; [the last record](a-record-of-tags-and-backups.md) upgraded from 0.4.1 |
| 24 | The rules for input, tokens and limits; Kafka, Parquet, dashboards and the map | their pages | only as far as 0.4.1's examples go |

**The checker can fail.** It caught all 21 falsehoods that were planted in record 102, one at a time. Among them were a wrong count, percentile or tag, a lost or doubled row, a stale cut, and a refused write that counted.

## Finds

| | what happened | state |
| --- | --- | --- |
| 1 | Three planted bugs escape their tests: `a-damaged-locator-stays`, `ignore-the-notes` and `part-of-a-hand-over-counts`. The last two stand for wrong answers. `a-checkpoint-sweeps-a-regrouping` gave no verdict in eight minutes, twice | Open. Either the tests have holes, or other code now makes those edits harmless. CI only compiles them, so it cannot notice |
| 2 | Seven cold nodes of 512m on five cores refused 457 writes and 5 queries in their first nine seconds, as a drain began | Open. It looks like the known issue `many-cold-nodes`, since the same fault passed later in that run |
| 3 | In a draft of erasure, `recover` saved no list of erasures, so a resent feed stored the erased readings. The folder of a node that had missed the erasure brought them back too | Not in dfc72c52, which has no erasure. No later draft was checked |
| 4 | Beside two other clusters on its cores, a restarted node needed 81 s and 86 s to heal. Before that load, it took 12 s | Open, as find 5 of [the last record](a-record-of-tags-and-backups.md). It has no test, and its cause was not shown |

## Records

Power losses lose unsynced writes. Each run took 3,000 to 6,000 rows a second, and ended with restores.

| seed | commit | nodes, thresholds and faults | writes | exact | bounded | exports | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 473af836 | 3, 1g, wild: power losses, old and empty disks | 2,172 | 3,035 | 91 | 592 | held |
| 102 | 473af836 | 1, tiny, wild: kills, a pause, power losses | 1,271 | 1,896 | 66 | 349 | held |
| 103 | 473af836 | 7, 512m, tiny: power losses, pause, partition, old and empty disks; S3 | 1,869 | 2,440 | 193 | 374 | held |
| 107 | draft | 3, 1g, erasures: kill, pause, all killed, old disk. Two other clusters shared its cores | 2,125 | 3,532 | 100 | 741 | answers held; **6 replies took over 5 s; find 4** |
| 109 | draft | 3, tiny, erasures: power losses | 1,262 | 1,917 | 70 | 473 | answers held; **a sound node refused one query,** as its tags had just changed |
| 110 | draft | 7, 512m, tiny, erasures: kill, drain, pause, two killed, empty disk, all killed | 900 | 1,500 | 62 | 359 | held |
| 111 | dfc72c52 | 3, 1g, wild: power losses, old and empty disks, partition, pause, kill | 1,673 | 2,622 | 77 | 453 | held |
| 112 | dfc72c52 | 7, 512m, tiny: power losses, pause, partition, old and empty disks, kill; S3 | 1,193 | 1,644 | 53 | 276 | held |

**The draft of erasure** had a dataset and a checker of its own in records 107, 109 and 110. All 70 erasures ended, the slowest in 120 s. Of the answers, 1,809 were exact and 668 bounded, and 621 exports held.
In 42 searches of a ready node's files, no erased sensor was found, and a sensor that stayed always was. That checker caught all five falsehoods planted in its record.
Of 75 checks of plain use, three failed by find 3, and one because a `before` in 1960 got 202.

## Chaos

Together the runs of 473af836 played 33 of the 35 kinds of fault. The first ended before it had drawn `copy` and `full-disks`.

| seed | commit | nodes and faults | result |
| --- | --- | --- | --- |
| 104 | 473af836 | 3, with disks of 1g: 25 kinds | passed |
| 105 | 473af836 | 7 in three zones: a loss amid a drain, a join, two lost. By mistake, other clusters shared its cores | **failed** `queries-go-on` (1,558 of 18,038) and `writes-go-on`; answers held |
| 105 | 473af836 | the same with no other cluster, which also reached hand-overs, drains and lost zones | **failed** both again, by find 2; answers held |
| 106 | 473af836 | 5, with TLS and tokens: the founders lost, kills | passed |
| 113 | dfc72c52 | 3, with disks of 1g: 26 kinds, drawn from all | passed |
| 114 | dfc72c52 | 3, with disks of 1g: `copy`, `full-disks`, `kill-all` | passed |

## Simulation

| commit | run | result |
| --- | --- | --- |
| 473af836 | seeds 9,100,001 to 9,103,000, and 150 with a crowd | passed |
| 473af836 | 3,000 storms of each of seven kinds, from 9,100,000 | passed |
| 473af836 | the whole steps drill | passed; writes paused for 1,041 ms at most |
| 473af836 | 305 planted bugs | 301 caught; **find 1** |
| dfc72c52 | seeds 9,200,001 to 9,200,600, and 30 with a crowd | passed |
| dfc72c52 | 1,000 storms of each kind, from 9,200,000 | passed |

## The examples of 0.4.1

One script ran 97 commands from that manual against 0.4.1 and against 473af836, and their outputs were compared. It covers the README, the API, input options, the commands, tokens, metrics and the names of all options.
Three requests that worked are now refused, and the changelog has their steps: a deletion and a shorter retention with no admin cut, and the time `2027-01-05 09:00-05:00`. The old commands work against new nodes.
The Java example first failed on both, by the script's own mistake. With that mended it ran against dfc72c52, with the old client's jar and with the new.

## Never tested here

- Separate machines. A recorder for them was tried for a minute on three local nodes with one kill, and its 1,666 answers held. No record from real machines was checked.
- Kestrel's rate, nodes above 1g, runs of over ten minutes, and real disks that lose power.
- Wrong clocks and failed syncs on real nodes, and records with TLS or tokens.
- Amazon's S3, and 0.4.1's examples for Kafka, systemd, nginx, Prometheus, the map's page and the large benchmarks.
