# A record of the new ledger

**The question.** 0.5.0 changes how a start trusts its disk, how a cluster grows, and how the store searches. Do real processes still keep the promises?
This check was made apart from the writing of that code, through HTTP, the commands and the manual.

## The promises, and what checked each

| promise | check |
| --- | --- |
| An acknowledged reading survives a machine's crash, pause, restart or lost disk | Every later answer holds it, and so does a last export of everything |
| A query that starts after an acknowledgement includes the write, and cuts never go back | Each reply's cut is at least that of every reply that ended before it began |
| Every aggregate, series, region, grid, frame of pieces, watch event and export equals a scan at one cut, for any range of values, merged or not | A brute-force scan of all rows that were sent. Batches are sent again, in CSV and NDJSON, to other nodes |
| A write in doubt counts whole or not at all, and then for good. A refused one stores nothing | An answer may add only whole writes in doubt. Exports of each batch's first row show when it began to count |
| Equal cuts give equal answers | Follows from the last two, but for a write that no export had yet settled |
| A node without a majority refuses | No 200 or 404 from it while it is cut off |
| Deletions and retentions happen at a cut, expired rows are counted, and a 404 is fresh | Two of three datasets are deleted or given retentions all the time |
| A deletion or shorter retention without its admin cut gets 428 | Such requests go to the third dataset, which must lose nothing |
| A backup holds every dataset at one cut | In one run, two backups were restored under a kill, exported and scanned |
| `now` is right, or gets 503 | Each relative window ends within 2.5 s of the true time |
| One cluster answers, replies are well formed, and a bad row is refused | Every reply |
| No node exits, and the cluster heals with no operator | After each fault: all ready, all members back, every tile with all its copies |
| With one machine at fault the others serve, and a refusal takes 5 s at most | Recorded but **not judged**: several clusters shared six cores, on a machine with a load of 17 to 99 on 32 |

## Method

Each node has its own network namespace and 768 MiB, with the warm-up off. Clients send 1,500 to 3,000 rows a second (two faster runs had 2 GiB), with uneven places, late and early times, and a fifth of the positions on lines that queries use as edges.
Regions are polygons with holes or crossings, circles and corridors, up to 70 in a request, and each counts as an answer below. An answer is **bounded** if only its least and greatest figures are known,
as beside a moving horizon or within the stated precision of a circle's edge. **Tiny** thresholds make tiles split, checkpoint and trim within seconds.
With **power**, each disk is a file system that loses what was not synced, and goes off just before a chosen sync or rename. A reboot is the deletion of the stopped node's voucher.

| fault | what is done |
| --- | --- |
| ordinary | a kill, a pause, a partition, a kill or power loss of all |
| a bad disk | the whole folder, or only `ledger`, `tiles` or `intake`, is emptied or replaced by a copy from this start or the one before. With and without a reboot, and with the others running or killed |
| the trap | X is cut off while A and V write. Then A is cut off, V gets a bad disk, and V meets X |
| early restart | one of three dies, and one or both others restart at once, with no reboot |
| a pair | one of three is gone until it is dropped. One or both others restart and reboot, and at last one gets a bad disk |
| `--may-stop` | the manual's rolling restart. Then, at each yes, that node's disk is spoiled, at times with another's `tiles`, and the next is asked about at once. No yes may come while another node is paused, cut off or dead |
| growth | the manual's steps under the feed, with a fault while the joiners wait, two as their logs fill, and one once they are members |
| the founder's first folder | it gets the one from when it was the only member, while it is cut off |
| upgrade | the real 0.4.1 runs under the feed, and all its nodes are stopped or killed. One record spans both releases |

**The checker sees falsehoods.** Fifteen were planted in the first record, one at a time, and it caught each: a wrong count, sum, maximum and region's count; a polygon without its hole, a radius 1% longer, a range of values without its end;
a lost row, a row twice, a stale cut, a refused write that counted, a wrong count of expired rows, a refused deletion that ran, a bare one that got no 428, and an answer from a node that was cut off.

## Runs while the code was changing

"Slow" means that some reply took over 5 s, or that a sound node refused requests. With seed 15 that was also because one of two nodes was away. 9672a9b6 was the growth before it was merged.

| seed | commit | nodes, thresholds and faults | writes | exact | bounded | exports | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b30329d8 | 3, default: plain use and one kill | 701 | 941 | 0 | 217 | held |
| 2 | b30329d8 | 1, tiny: kill, pause, reboot, and ten old or empty parts | 3,902 | 3,934 | 144 | 860 | find 1; slow |
| 3 | b30329d8 | 3, tiny, power: 10 drawn faults | 5,195 | 5,740 | 308 | 1,240 | held; slow |
| 4 | b30329d8 | 7, tiny: 15 drawn faults | 6,786 | 7,723 | 350 | 1,651 | held |
| 5 | c5e5ac44 | 3, tiny: `--may-stop`, limit B, a pair | 7,713 | 9,217 | 290 | 1,986 | held; slow |
| 6 | c5e5ac44 | 3, short time-outs: limit C twice, a pair | 3,972 | 4,102 | 135 | 1,052 | held |
| 7 | c5e5ac44 | 1, default, 10,000 rows a second: 11 kills, pauses and lags of merging | 4,959 | 10,340 | 363 | 1,348 | held |
| 8 | 6f2ca050 | 3, tiny, power: 11 drawn faults | 6,631 | 7,122 | 496 | 1,353 | held; slow |
| 9 | 6f2ca050 | 3, tiny: a pair is upgraded, and then parts from 0.4.1 are put back | 4,327 | 4,605 | 216 | 1,008 | **void**: the rig sent its bare deletion or retention to 0.4.1, which obeyed; slow |
| 9 | 6f2ca050 | the same, with the rig mended | 5,721 | 6,914 | 394 | 1,276 | held; slow |
| 11 | 6f2ca050 | 1, default: upgrade, kill, reboot | 4,254 | 3,213 | 102 | 574 | held; slow |
| 12 | 6f2ca050 | 3, default: upgrade, early restart, a folder from 0.4.1, all reboot | 2,016 | 2,188 | 47 | 431 | held; slow |
| 13 | 6f2ca050 | 7, tiny: upgrade, five bad disks, all reboot | 6,533 | 7,837 | 375 | 1,629 | held; slow |
| 14 | 9672a9b6 | 1 to 3, default: plain growth, the founder's first folder twice, an empty one | 1,690 | 2,559 | 82 | 799 | held; slow |
| 15 | 9672a9b6 | 2, tiny: a founder and one follower are upgraded, both reboot, a folder from 0.4.1 | 767 | 984 | 50 | 252 | held; slow |
| 16 | 9672a9b6 | 3, tiny: a founder and two followers are upgraded, the founder's first folder | 858 | 1,232 | 91 | 376 | held |
| 17 | 9672a9b6 | 1 to 3, tiny: growth with four faults, the founder's first `ledger` | 1,189 | 1,704 | 30 | 503 | held; slow |
| 18 | 9672a9b6 | 1 to 3, tiny, power: growth with four faults | 1,108 | 1,333 | 29 | 347 | held; slow |
| 19 | 9672a9b6 | the same | 1,044 | 1,116 | 19 | 344 | held; slow |
| 20 | 9672a9b6 | the same | 659 | 924 | 15 | 286 | held |
| 21 | 9672a9b6 | 5, tiny: a founder and four followers are upgraded with one seed, the founder's first folder | 1,222 | 1,628 | 29 | 536 | held |
| 22 | 75ce8345 | 1, tiny, power: ten old or empty parts, power losses, a pause | 4,186 | 4,041 | 163 | 840 | find 4; slow |
| 23 | 75ce8345 | 7, tiny: `--may-stop` | 5,335 | 6,797 | 311 | 1,575 | held |
| 24 | 75ce8345 | 3, default, 6,000 rows a second: 10 drawn faults, with two backups and their restores | 5,460 | 12,287 | 489 | 1,950 | held |
| 25 | 75ce8345 | 1 to 3, tiny, power: upgrade, growth with four faults, the founder's first folder and `tiles`, a pair | 1,875 | 2,467 | 46 | 792 | held |
| 26 | 75ce8345 | 7, tiny, power: 16 drawn faults | 5,731 | 6,971 | 235 | 1,838 | held |

Of those queries, 20,152 had regions, 9,271 were grids, 15,432 were pieces, and 22,233 had a range of values.

## Finds

Small scripts on idle clusters made most of them. Each write there has its own value, so a sum names the writes in it.

| find | seen at | harm | outcome |
| --- | --- | --- | --- |
| 1. A lone node reboots on an old `ledger` and stops. It then refuses the newest folder too | b30329d8 | the manual's step fails | fixed in 7d1915c5 |
| 2. One start on an empty folder erases a lone node's voucher. An old copy then serves, with no reboot | 7d1915c5 | 100 readings of 300 | fixed in 86683fad |
| 3. Nodes outside the ledger never delete `ledger/trusted` | 6f2ca050 | none seen | fixed in 86683fad |
| 4. A lone node that has stopped over its `tiles` or `intake` refuses the newest whole folder, until a reboot | 7d1915c5 | the messages' steps fail; nothing is lost | **open** in 097b1853 |
| 5. A founder of 0.4.1 is upgraded on an older folder, with one seed that is behind too. A follower that knows more returns later, and is taken in | 9672a9b6 | at one cut, two nodes answer 101 and the third 111. 0.4.1 stops there | fixed in 097b1853: the follower stops. The other two go on without its write, as limit A says, where 0.4.1 stopped the founder too |

None of the runs under load found 2 or 5. Their faults came one at a time, and these need an operator's mistakes in a row.

| script | runs | result |
| --- | --- | --- |
| Old folders are put back, by mistake and then with `ledger/trusted`. Then each part of the abandoned history is mixed in | 1, 3 and 7 nodes at 7d1915c5, before the stamps | finds 2 and 4. Three nodes answered from both histories, which was known. The run on seven broke off, since some folders had no `ledger` |
| the same | 1, 3 and 7 at 6f2ca050 | finds 2, 3 and 4. No answer mixed the histories |
| the same | 1 and 3 at 75ce8345 | held, and find 2 was gone. A folder of the other fork stopped once, and was then set aside |
| A founder of 0.4.1 is upgraded with old, empty and absent folders | 9672a9b6 | find 5. With one seed that had been down, a sound founder waits for the other follower, and says so |
| Growth is given up, goes by way of a pair, and meets an emptied founder | 9672a9b6 | held. A rebooted founder with its first folder **and** first options answered 100 readings of 400 until the cluster called it, which is the stated limit |
| `gridfold local` grows from 1 to 2 to 3, and opens 0.4.1's folders of 2 and 3 | 75ce8345 | held |
| Find 5 alone | 0.4.1, 75ce8345, 097b1853 | stops, mixes, stops the follower |

Limits A, B and C behaved as the guarantees say. Members with old folders log why they wait, but their `/readyz` only says to check the other members.

## Runs on the final code

| seed | commit | nodes, thresholds and faults | writes | exact | bounded | exports | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 097b1853 | 1, tiny, power: kill, pause, two power losses, an old folder, an old `ledger` | 3,979 | 2,553 | 73 | 297 | held; slow |
| 32 | 097b1853 | 3, tiny, power: kill, pause, partition, four bad disks, the trap, all killed, all lose power, early restart | 8,533 | 11,187 | 535 | 1,873 | held; slow |
| 33 | 097b1853 | 7, tiny: kill, pause, partition, eight bad disks, the trap, all killed, all reboot | 6,270 | 7,603 | 317 | 1,993 | held; slow |
| 34 | 097b1853 | 3, tiny: a pair is upgraded, two bad disks from 0.4.1, a rolling restart by `--may-stop` | 3,215 | 4,306 | 148 | 1,090 | held; slow |
| 35 | 097b1853 | 1 to 3, tiny, power: upgrade, growth with four faults, the founder's first folder | 2,005 | 2,409 | 72 | 599 | one false alarm; slow |
| 36 | 097b1853 | 1, tiny: five old parts | 1,203 | 1,674 | 20 | 540 | find 4 |
| 37 | 097b1853 | 3, tiny: four bad disks, a pair | 2,073 | 2,839 | 87 | 836 | held |
| 38 | 097b1853 | 3, tiny: a founder and two followers are upgraded with one seed, all reboot | 798 | 990 | 48 | 285 | held |

Of those queries, 5,474 had regions, 2,413 were grids, 4,128 were pieces, and 5,990 had a range of values.

Seeds 31 and 32 reached their time limit before their last five faults, which 36 and 37 then took.
With seed 35 the checker reported a stale 404 in the second second, still under 0.4.1. It assumes that the dataset was created beforehand, but that request had got 503, and the first reply that shows the dataset came half a second after the 404.

## Not tried

Real reboots and real machines; TLS; the warm-up; the full load, and so any promise of time; second processes under one name; full or slow disks; drains to their end; several nodes on one machine; five members;
Parquet, Kafka and the other input formats; polygons and grids across the antimeridian. The faults of a growth were timed from outside, so they may have missed its shortest steps.
Wrong clocks, spoiled disks after a yes from `--may-stop`, and the idle scripts other than find 5's were not repeated on the final code.
