# Checking the strict rules

0.6.0 replaces detectors with rules, and adds a write lane, a query gate and new kinds of feed. An independent test tried to break each on real processes, with other
sequences and inputs than those that the rules were made for. It worked from the manual and the replies, and wrote no product code. Its scripts are not in this repository.

**In three records under faults and overload, no acknowledged reading was lost and no checked answer was wrong.** Single trials found fourteen faults, most of them in input. Two gave wrong answers after an operator had put folders back.

Everything ran on three cores of a busy machine, once. In the last two records its load average was 60 to 130, so they judge no speed.

## What was found

| | what happened | seen at | now |
| --- | --- | --- | --- |
| 1 | With `--keep`, one dataset whose retention is shorter than the time between backups made every backup exit with 1 | a3dfacc8 | `--short-lived` exempts it, which was not tried. A dataset that was never written needs that too |
| 2 | A JSON feed with an unread key looks like an export whenever its first time has three decimals. The ingest put 3 records of 300 among the dead letters, committed, and exited with 0 | 5ff1dde2 | The ingest stops without committing. **Over HTTP such a feed still gets 400 by chance,** until it gives `drop_tags=true` |
| 3 | `import` of a folder took `.tmp`, `.part`, `.old` and `~` files. It stored 4 for a cut 47, and 470 beside its correction | 5ff1dde2 | fixed |
| 4 | A `ledger/trusted` that was created while the node ran stayed there. An image with it answered 10 readings for 20 after its cluster had grown | 5ff1dde2 | fixed. One that is made in a stopped folder still counts |
| 5 | A blank sensor was stored, and two messages gave no way or a wrong one | 5ff1dde2 | changed; only the message for narrow rows was seen again |
| 6 | A node that called a founder with `stay-alone` advised a seed, which stops that founder | 5ff1dde2 | the message names the exception |
| 7 | After a trial on three of five members, two of its folders replaced the live history: 80 readings for 30. The manual said that it takes most members | 5ff1dde2 | **a limit,** and the manual says two |
| 8 | Queries with `with=sensors` at twice their capacity of 41 a second got no answer within 200 ms, and 26 to 32 late ones. Under 400 clients that wait for their replies, refusals took 3.5 s | ba22f91e | **open** |
| 9 | With a list of datasets and wrong names for all values, the ingest stored nothing, committed 500 records, and exited with 0 | 7a9f29a7 | fixed |
| 10 | A misspelt `--value` with `--missing zero` stored zeros: 35,000 by `import`, which then exited with 1, and 500 by the ingest | 7a9f29a7 | fixed for `import`. **The ingest still stores and commits them,** with a warning |
| 11 | Two Protobuf messages that `cat` had joined gave one reading: the second car, with the first one's speed | 7a9f29a7 | fixed |
| 12 | A write to a list gets 503 when one share can never succeed, as at the limit of datasets, and the other shares are stored | 7a9f29a7 | **open,** and as documented |
| 13 | In the dataset `bus`, a JSON row with no `value` stored its key `bus`, 17, as the value. 0.5.1 refused it | 7a9f29a7 | fixed |
| 14 | Under `--missing zero`, a registry's newer schema that had renamed the field stored 0 | 7a9f29a7 | fixed |

Each row that says "fixed" was tried again. Rows 2, 3, 9, 10, 13 and 14 have one cause: a convenience that guesses what the user meant. The rules for deletions and repositories, which only refuse, gave no wrong result.

## Records under faults

Clients wrote, asked, exported, deleted and changed retentions and tags, and every request and reply was recorded. A checker compared each answer with a scan at its cut.
The nodes had TLS and tokens. Two connections in five went through nginx, whose pool mixes writes and queries, and writers asked on their own connections too.
A flood was 300 clients that ask without pause, or 60 that write, or both, often beside a kill, a pause or a cut. Backups ran throughout, and some were restored and checked row by row.

| | d05f40a3 | 761dd445 | b7296748 |
| --- | --- | --- | --- |
| nodes; seconds | 4 to 5, with tiny thresholds; 330 | 3, on small disks; 330 | 3; 150 |
| faults; floods among them | 22; 4 | 12; 2 | 9; 2 |
| rows acknowledged | 918,470 | 2,009,520 | 395,518 |
| answers equal to a scan; only bounded | 5,947; 141 | 7,718; 108 | 2,978; 64 |
| exports checked; restores | 6,621; 2 | 4,828; 2 | 2,770; 1 |
| deletions, none of which took a write after its named cut | 23 | 31 | 15 |
| acknowledged writes to two datasets, both shares stored | none sent | 1,226 | 421 |
| broken promises about data; exits; faults that never healed | 0 | 0 | 0 |
| queries and writes that sound nodes refused outside floods | 2 and 0 | 6 and 47 | 0 |
| replies after more than 5 s | 1 | 15 | 20 |

Of the 47 writes, 46 met a nearly full disk. One healing in the second record took 116 s. Neither that nor the slow replies were traced.

The checker caught 16 of 16 falsehoods that were planted in the second record. In the first it missed a row taken out of a restore, probably because another falsehood had already failed that export; the two were then planted apart.
The checks of deletions and of second shares are new, and had no falsehood planted.

## What held

| subject | trials |
| --- | --- |
| the upgrade | Four nodes of 0.5.1 were killed under a feed, and served the same rows. Its file, its repository and a `recover` of its folders restored whole. An upgrade node by node lost nothing. A repository that joins two histories restored as with 0.5.1, in five ways. Only a tiny CSV export with a sensor `NA` needs an option |
| repositories | Backups killed at seven moments, also one of 0.5.1; three at once; a stray cluster; older folders, also after a killed run; each kind of file removed, and objects and manifests flipped. Status 0 always meant whole. `--salvage` was not run |
| deletions | Under a feed, a bulk load, nginx and a paused leader, every command ran. The manual's loop took three or four tries. A client that needs 1.5 s held writes for 3.0 s, and one that needs 3 s never got through. Another dataset's slowest write took 0.08 s. A request that a proxy had held ran only after "in doubt" |
| clocks | Jumps of two hours and of 40 days dropped nothing early, also after a restart and a repeated `PUT` |
| trials | Seven of eight mixes of folders, on two to five nodes, served nothing wrong, and emptying the trial's folders ended each wait. Often only one member's `/readyz` names the cause |
| starts | 16 rounds of kills early in a start, some with reboots, needed no operator. `local` grew from a folder of 0.5.1 to three nodes. With `trust-disks`, two of three served after 23 s, and trusted neither an empty disk nor an old one |
| zones | With two of three lost, writes got 429 until one was drained. Renaming all zones blocked nothing |
| input | Widths, nulls, small times, fine bounds, tags' names, exports, pipes and signals, a real Delta table, and imitations of five other formats |
| feeds | Lists in every form, with narrowed tokens too; Avro from fastavro; 53 Protobuf files; offsets by hand, of 0.5.1 and of deleted datasets |

Of the scripts from the review of 0.5.1, twenty were run to their end on b7296748, and seventeen held. Those for a sparse line and for a row outside a token's area create their dataset first, and so get 503; they hold once they declare their measurement.
`zcat FILE | gridfold import -` still stores a damaged file's wrong readings. No rule can see that, and the manual now warns of it.

The gate was tried on one node with two cores and two million readings. "Before" is e3146f37, which has the code of 0.5.1.

| | before | ba22f91e |
| --- | --- | --- |
| a first burst of 3,000 dashboards | 852 answered | 3,000 |
| p99 of another dataset's queries, beside 400 clients that flood one | 2,994 ms | 41 ms |
| p99 of writes then | 68 ms | 40 ms |
| good answers at twice the capacity, from 5 s on: `where`; percentiles; `with=sensors` | not run | 99 to 108%; 87 to 94%; 0% |

Pipelined writes, queries and exports on one connection came back in order. 3,000 clients that gave up, 40 unread exports and a paused peer cost no other query.

## Wrong guesses

That the traces of a killed backup would pass for a lost one. That a row would take its position from its outer JSON object. That a pause for a deletion would hold other datasets.
That abandoned queries would use up the gate, or a flood keep a deletion out. That a lost zone could be forgotten before it was drained.

## Not tried

The map; `bench` and `chaos`; containers and systemd; a real S3 server or schema registry; the Java client's statuses; a buffer file from a trial; giving a node up amid elections;
`accept-loss`; fairness among tokens; a real loss of power; and anything longer than six minutes, or at the load that a node is sized for.
