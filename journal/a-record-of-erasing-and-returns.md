# A record of erasing, questions by car and returning nodes

## The problem

Within two hours, 0.6.0 got erasures, questions by car, new formats for slabs and segments, one controller for writes, tiles that divide singly, a warm-up, and gateways that serve before they are ready.
Each had its own tests. Nothing had tried them together on real nodes, by the manual alone.

## The method

Real processes ran on loopback, and clients recorded all that they sent and got. A checker in Python, which shares no code with the project, then scanned the rows that had been sent.

- **Writes** went to three datasets: with tags, without, and with a retention of a minute. Some were minutes or hours late, and some repeated earlier rows with other tags. Crowds came and went. Each request had one row of its own, whose exports told when a write in doubt began to count.
- **Questions** were boxes, series, folds, polygons with their own `where`, grids, kept pieces, watches, exports, percentiles, `with=sensors`, `sensor=` and `sensors`. They went to every node, also one that was starting.
- **Erasures** of sensors, boxes and values began every few seconds, and half were lifted. Backups ran meanwhile, some with `--rewrite` and some killed. Their restores were compared row by row.
- **Faults** were kills, pauses, partitions, an emptied folder, one that was seconds or minutes old, a second kill during the start, a restart of all, and floods of queries and of rows. Some records began on 0.5.1 or on the build before the new formats, and stopped once to upgrade.

It also checked that cuts never go back, that equal cuts give equal answers, that a node which is cut off answers nothing, the counts in each write's reply, and that no node exits.

## Can it see a fault?

Of 51 doctored answers it caught 50. The other could only be bounded.

It was then aimed at [the waiting read that lost rows](bugs/a-waiting-read-lost-rows-to-a-smaller-box.md), which only one seed of the simulation had shown. Nodes of one core got a flood of queries while tiles were replaced every few seconds.

| the feed | with the fix taken out | with the fix |
| --- | --- | --- |
| steady, with few rows ahead of the clock | **none wrong** of 20,184 | none of 17,761 |
| in bursts, with 40% of the rows up to 25 s ahead | **133 wrong** of 15,767 | none of 14,658 |

So the bug was real on real nodes, and is gone. The first row is the lesson: overload and many divisions were not enough. A steady feed gives a tile a new version before its old one is clipped, so the tile must also fall silent.
**A record that passes says little about a race until it has failed without the fix.**

## Results

**No loss and no wrong answer was found.** 20 records, on successive builds, hold 40 million acknowledged rows, about 700,000 answers, 100 faults, 219 erasures of which 104 were lifted, and 14 restores.
Most of the answers came in floods. Under one in a thousand could only be bounded, or not be judged, for writes in doubt or a moving horizon.
Three ran on 6efaa433, with 15 million rows: the race above, an upgrade from 0.5.1, and default thresholds with the warm-up. A short one of 280,000 rows and five faults ran after the last change, d1057fd7.

The examples of both features and about 200 edges were also tried on three nodes: bad bodies, limits, odd ids, narrowed tokens, `recover`, and a search of the disks for an erased id. DuckDB agreed on `sensors`, and on 1.2 million rows exported as CSV, NDJSON and Parquet.
0.5.1 refuses the new folders, and leaves them whole.

| seen | cause |
| --- | --- |
| After a lifting, the next write on each open connection gets 503 | the rule for [late requests](../docs/reference.md#late-requests). A resend is stored |
| A write that the node sent twice, around the start of an erasure, reports `erased` for rows that its first sending stored | those rows then go with the erasure's other matches |
| A write that shared its cut with a lifting still had its match left out, and said so | the manual says "after `lifted_cut`". The checker had followed the first design's "from", and was changed |
| Three requests for `sensors`, over 60,000 ids at most, got 413 on nodes of 1g and 1500m | probably because each id was in many tiles, and is tallied in each |
| Sound nodes gave 429 and a few 503s outside any fault | the first seconds of cold nodes, floods, and once a leader that kept being elected anew after all had restarted. The machine had two to seven runnable threads for each core, so none of these was traced further |
| A few `sensors` and `with=sensors` got 429 for memory on sound nodes of 1500m or less | probably several large ones at once |
| Two tests could fail by chance | `ConcurrencyTest` shut its pool under a job's last step. `TaggedFeed` compared an export with an answer from a later cut. Each now waits, and asserts what it did |

The other alarms were the rig's own, such as polygons with no area, and a partition that spared the connections to the seeds.

## Not covered

No speed or time limit was judged. No record passed five minutes or 10 million rows, and most had small thresholds, so none had slabs of full length or the wait of an erasure for the hot index.
Nor were there losses of power, full or slow disks, wrong clocks, joins, drains, deletions, S3 or Kafka, or more than five nodes.
