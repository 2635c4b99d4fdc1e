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
| `now` is right, or gets 503 | Each relative window ends within 2.5 s of the true time |
| One cluster answers, replies are well formed, and a bad row is refused | Every reply |
| No node exits, and the cluster heals with no operator | After each fault: all ready, all members back, every tile with all its copies |
| With one machine at fault the others serve, and a refusal takes 5 s at most | Recorded but **not judged**: several clusters shared six cores, on a machine with a load of 17 to 82 on 32 |

Backups, second processes under one name, full and slow disks, and drains are promised too, and were not tried.

## Method

Each node has its own network namespace and 768 MiB, with the warm-up off. Clients send 1,500 to 3,000 rows a second, with uneven places, late and early times, and a fifth of the positions on lines that queries use as edges.
Regions are polygons with holes or crossings, circles and corridors, up to 70 in a request, and each counts as an answer below. An answer is **bounded** if only its least and greatest figures are known,
as beside a moving horizon or within the stated precision of a circle's edge. **Tiny** thresholds make tiles split, checkpoint and trim within seconds.
With **power**, each disk is a file system that loses what was not synced, and goes off just before a chosen sync or rename. A reboot is the deletion of the stopped node's voucher.

| fault | what is done |
| --- | --- |
| ordinary | a kill, a pause, a partition, a kill or power loss of all |
| a bad disk | the whole folder, or only `ledger`, `tiles` or `intake`, is emptied or replaced by a copy from this start or the one before. With and without a reboot, and with the others running or killed |
| the trap | X is cut off while A and V write. Then A is cut off, V gets a bad disk, and V meets X |
| a pair | one of three is gone until it is dropped. One or both others restart and reboot, and at last one gets a bad disk |
| `--may-stop` | the manual's rolling restart. Then, at each yes, that node's disk is spoiled, at times with another's `tiles`, and the next is asked about at once. No yes may come while another node is paused, cut off or dead |
| growth | the manual's steps under the feed, with a fault while the joiners wait, two as their logs fill, and one once they are members |
| the founder's first folder | it gets the one from when it was the only member, while it is cut off |
| upgrade | the real 0.4.1 runs under the feed, and all its nodes are stopped or killed. One record spans both releases |

**The checker sees falsehoods.** Fifteen were planted in the first record, one at a time, and it caught each: a wrong count, sum, maximum and region's count; a polygon without its hole, a radius 1% longer, a range of values without its end;
a lost row, a row twice, a stale cut, a refused write that counted, a wrong count of expired rows, a refused deletion that ran, a bare one that got no 428, and an answer from a node that was cut off.

## Runs while the code was changing

"Slow" means that some reply took over 5 s, or that a sound node refused requests. 9672a9b6 was the growth before it was merged.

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

Of those queries, 14,670 had regions, 6,741 were grids, 11,332 were pieces, and 16,238 had a range of values.

## Finds

Small scripts on idle clusters made most of them. Each write there has its own value, so a sum names the writes in it.

| find | seen at | harm | outcome |
| --- | --- | --- | --- |
| 1. A lone node reboots on an old `ledger` and stops. It then refuses the newest folder too | b30329d8 | the manual's step fails | fixed in 7d1915c5 |
| 2. One start on an empty folder erases a lone node's voucher. An old copy then serves, with no reboot | 7d1915c5 | 100 readings of 300 | fixed in 86683fad |
| 3. Nodes outside the ledger never delete `ledger/trusted` | 6f2ca050 | none seen | fixed in 86683fad |
| 4. A lone node that has stopped over its `tiles` or `intake` refuses the newest whole folder, until a reboot | 7d1915c5 | the messages' steps fail; nothing is lost | open |
| 5. A founder of 0.4.1 is upgraded on an older folder, with one seed that is behind too. A follower that knows more returns later, and is taken in | 9672a9b6 | at one cut, two nodes answer 101 and the third 111. 0.4.1 stops there | open |
