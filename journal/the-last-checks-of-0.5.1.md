# The last checks of 0.5.1

Independent tests ran on 07ccea4e, and on each group of fixes that followed. All ran on one machine. Their finds are in [bugs](bugs).
The records and the release's checks found no lost reading and no wrong answer. The tests of imports and of the new fixes found new bugs up to the end.

## Records

Each records what clients send and get back, and checks that with an oracle of its own. The checkers caught all the errors that were planted in their records.

| cluster | faults | checked |
| --- | --- | --- |
| 72ca14b9: four nodes of four cores and 8g, with default thresholds, at the full load for 14 minutes | one at a time: pauses, cuts, kills, hung syncs, emptied and rolled-back disks, damaged files, a wrong clock, a node given up, and a kill of all | 342 million readings. 1.55 million answers and 6,446 exports were exact, and 57 answers could only be bounded. An hour was regrouped |
| 07ccea4e: three runs of 5 to 7 minutes, on about 100 nodes of 512m. One had default thresholds | 77, of whole machines and zones, many of them overlapping; joins and drains | 45 million readings. 50,819 answers and 7,385 exports were exact, and 1,702 answers bounded. 2,647 regroupings |
| 07ccea4e: a small load under TLS and tokens, for 5.5 minutes | 21, with full disks, and ten disks emptied on the word of `--may-stop` | a million readings, 4,858 answers, 2,105 exports and 680 refusals of tokens |
| 8b75d7f3: four nodes under a small load for 5 minutes, with seven backups | 24, with kills of all nodes | 1.8 million readings, 7,775 answers and 2,258 exports. Three backups were restored, and matched their cuts |

At the full load, sound nodes got 1.43 million of the brief's queries, refused none, and took 127 ms at worst. Of 7,897 other queries, 11 for sensors or percentiles took over 200 ms, and 700 at worst.
No write was refused there, but 252 took over 200 ms. Those counts leave out struck nodes until the cluster had healed, and so the 24 s after all were killed. One answer then took 5.6 s.
On the small nodes, sound ones refused 144 writes in the first run, which was not traced.

These records cannot see how many copies were on disk at an acknowledgement, or a true loss of power. Only the last, small one covers the later fixes of unreadable logs, quantities and pipes.

## The release

On 07ccea4e, twice each:

- Three nodes went from 0.5.0 node by node, under TLS and 2,000 readings a second, with tags, a retention and backups.
- The folders, backup files and exports of 0.1.0, 0.2.0, 0.3.0, 0.3.1, 0.4.0, 0.4.1, 12879983 and 0.5.0 gave the answers that those releases had given. So did the repositories of 0.5.0.
- The built archive did the main job outside the checkout, and the README's `demo`, `local` and `curl` lines worked from a fresh clone.

Once each, over 60 losses of unsynced writes amid growth, drains, backups, restores, `recover` and full disks lost nothing. Nor did 40 in a lone node's first start on 0.5.1, or 39 cuts and kills amid backups.
The checkers of this section were not shown a planted error. The upgrade and the earlier releases' data passed again on 8503dba6.

## The load scripts

These ran on 07ccea4e and on their 20 cores, while other tests kept the machine's other 12 busy and shared its disk.

| script | outcome |
| --- | --- |
| `merge-lag-refuses-queries`, `stopped-folding-stops-the-feed`, `crowd-in-one-district`, `forty-crashing-workers`, `cold-nodes-recover` | held, once each |
| `first-queries-are-slow` | held three times of three, so it is no longer a known issue |
| `many-cold-nodes`, `bursts-are-slow`, `slow-after-merge-lag` | held once each, which is too few to remove their rows |
| `slow-after-power-loss` | queries failed for 16.2 s, and writes for 9.5 |
| `faults-at-full-load` | **`queries-go-on` broke,** for 17,445 of 438,520 queries. The clients held 5,925 queries back, in the first 9 s and around the power loss of all. The others were not traced. No promise about data or answers broke. It had been listed as holding |

The other load scripts did not run.

## Changed tests

Independent checks read these changes.

| test | verdict |
| --- | --- |
| the audit's `P1_CHUNKS_KEPT_TWICE` | The old one wanted copies of a chunk whose loss was accepted. The new one is as strict otherwise |
| `WriteBudgetTest`, `PairTest` and a case of `LoadShedderTest` | [The old forms were wrong](tests-that-proved-too-little.md), and the new ones are as strict as is safe |
| two cases of `ArchiveTest` | They were narrower, so `RepeatedRestoreIT` gained their sequence |
| `fastparquet-is-called-damaged` | Narrower than the find, so the rest is a known issue |
| three cases of `LostBackupsTest` | Two are as strict. The third had stopped checking a plain restore, so it now checks what holds, and `soAreLostIncrements` is expected to fail on the rest |
| `VoidingEndTest` | Narrower, since pipes no longer wait. `long-pipe-stores-wrong-readings` has one of its three piped cases. A damaged gzip pipe still stores wrong readings, and has no test |
| the map's declaration and deletion | They no longer retry, so a node that stalls for over 1.5 s would fail them |

## Leads

- At four times the load for the cores, [a node once stopped listening](what-the-fixes-of-0.5.1-cost.md#in-overload).
- `CrashLoop` seems to begin its count again with each leader, as [the clock of giving up](bugs/elections-put-off-a-repair.md) does.
- `FolderStore` syncs a repository's parent folder only in the run that makes it.
- If fastparquet's file needs a temporary folder and there is none, the message is only a path.
