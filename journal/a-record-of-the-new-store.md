# A record of the new store

**The question.** A busy tile's recent rows are now held only in a head and in slab files, the intake log overwrites used files, and the ledger may have five members.
Do real processes still keep the promises? This check was made apart from the writing of that code, through HTTP, the commands and the manual.

## The promises, and what checked each

The promises of [the last record](a-record-of-the-new-ledger.md#the-promises-and-what-checked-each) were checked in the same way: every request and reply is recorded while nodes fail under load,
and every answer must equal a scan at its cut. These were added.

| promise | check |
| --- | --- |
| A reading counts once, however late it is sent again, and readings that differ in one field all count | A tenth of the requests are sent again, from any time of the run. Batches have rows that differ only in sensor, time, latitude, longitude or value |
| No threshold changes an answer, and any legal reading is stored exactly | **Shapes**: one client loads ordered feeds into a lone node, asks, restarts it, and sends them again. They have 3 to a billion rows a second of their own time, up to 40 s of disorder, one point or the whole world, one sensor or ten million, values of 0 to 61 bits, times from 1970, and jumps of 2^32 ms. Last come `recover` and `restore` |
| An export is of one cut | One client reads at 500 kB/s, while files are joined, trimmed and dropped from memory |
| A lone node with a damaged file stops rather than show less, and `recover` says when it leaves something out | **Damage**: one slab, head, manifest or log file gets a flipped bit, a page of zeros, another file's bytes or a lost end, or is deleted |
| No node exits under load, and a retention gives the disk back | **Flood**: ordered rows as fast as a lone node with default settings takes them, then a kill and a retention. Also a run of nine minutes with a retention of one |
| Two machines of five, or a zone, may fail | Both are killed under the feed, and a zone's disks are emptied |
| No answer lacks a lost write until the loss is accepted. Then only what was named is gone, on every node, even if a disk returns | **Loss**: two of five nodes take writes while their large packets reach no other, and are killed. The manual's steps follow. In every third round the whole tile is lost |
| A damaged start cache is not used | A node started on a sound one and used it. With six bytes changed, and cut short, it started without |

## Method

The old rig's sensors never came again, and its feed had one manner. Now 40,000 sensors repeat, and the feed's clock may run up to 100 times as fast as time.
A **wild** feed changes every 5 or 6 seconds between steady, half late, 14 s of disorder, quiet, silent, four times as fast, new ids, wide, equal or mixed values, many sensors on one point, mostly resent, and jumps ahead and back.
The disk that loses **power** now also tears overwritten bytes by sector, and goes off just before a chosen step on a slab, head or spare file.
Nodes have 768 MiB and take 4,000 to 20,000 rows a second, unless the table says otherwise. Those of 1g or more use the vector kernels. Runs that do not say "default" have short time-outs and checkpoints, and **tiny** ones small tiles and bins too.

**The checker sees falsehoods.** The same fifteen as last time were planted in the record of seed 5, and it caught each.

**Waiting times were not judged.** Three clusters shared four cores, on a machine with a load of 10 to 138 on 32. "Slow" means that a reply took over 5 s, or that a sound node refused some requests. A restarted node once took 95 s to be ready.

## Finds

| | what happened | cause | afterwards |
| --- | --- | --- | --- |
| 1 | The JVM died with SIGSEGV, seconds after a restart | A search by value in a slab's file gave the vector kernel a place in the file as an address | Fixed before the store landed, apart from this check. Not seen again |
| 2 | `recover` wrote no backup from a sound folder that had any slab file | It mapped the file, which its disk refuses | Fixed in 201ef04f, and retested on sound and damaged folders |
| 3 | A node of 512m with default settings ran out of heap within 40 s, under long ids that never repeat, and also under 100,000 ids of up to 38 bytes in each of three datasets. 0.4.1 took the first feed at 384m | 72 ended tables of sensors held 108 MB of a heap of 256, and 41 MB more by rounding up to regions | Fixed in f6280cf4, and retested with those feeds and three others |

No run lost an acknowledged reading, other than those whose loss was forced and accepted, and none gave a wrong answer.

## Recorded runs

An answer is bounded if only its least and greatest figures are known. Parts are the slab files that checkpoints wrote, which shows that rows took the new way.
A false alarm is a complaint about service where the rig did not know that the feed was silent, that all disks were full, or that it had stopped the node itself.
Seeds 1, 2 and 13 never began: two had no build, and one was refused `hot-bytes=0`.

| seed | commit | nodes, thresholds and faults | writes | exact | bounded | exports | parts | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | before landing | 3, 1500m, default: plain use and one kill | 1,860 | 2,851 | 37 | 444 | 81 | held |
| 4 | before landing | 1, quick checkpoints, little memory, wild: kills | 1,466 | 2,467 | 27 | 379 | 114 | **find 1** |
| 5 | before landing | 1, 1g, quick checkpoints, little memory, wild: kills | 1,395 | 2,702 | 45 | 403 | 124 | held |
| 6 | before landing | 3, tiny, wild, power | 1,609 | 3,222 | 101 | 508 | 832 | held; slow |
| 7 | before landing | 3, wild: damage, emptied nodes, backups | 2,612 | 4,709 | 137 | 731 | 403 | held; false alarm |
| 8 | before landing | 1, wild, power | 1,861 | 2,718 | 94 | 444 | 339 | held |
| 9 | before landing | 3, default: upgrade | 2,641 | 4,146 | 70 | 573 | 85 | held; slow |
| 10 | before landing | 3: full disks | 1,937 | 3,685 | 116 | 613 | 164 | held; false alarm |
| 11 | d283f999 | 5, wild: two at once | 2,591 | 4,257 | 87 | 644 | 225 | held; false alarm |
| 12 | d283f999 | 1, 4g, default, 100,000 rows a second | 2,268 | 1,933 | 67 | 442 | 101 | held |
| 14 | d283f999 | 3, 512m, default, a feed 100 times as fast as time | 2,951 | 5,023 | 196 | 743 | 183 | held |
| 15 | d283f999 | 1, default: nine minutes with a retention of one | 10,758 | 8,146 | 26 | 2,016 | 346 | held |
| 16 | 45d24c34 | 3, 1g, wild: long-lived slabs, little memory, power | 2,231 | 4,423 | 149 | 667 | 379 | held; slow |
| 17 | 45d24c34 | 3, one of 384m: each is emptied in turn, and a backup is restored | 2,103 | 3,501 | 76 | 535 | 340 | held; false alarm |
| 18 | 45d24c34 | 6 in three zones: zones fail and lose their disks | 2,066 | 3,227 | 88 | 495 | 122 | held |
| 19 | 45d24c34 | 3, 1g, default, with a start cache | 3,190 | 5,494 | 211 | 907 | 276 | held; slow |
| 21 | a14db51b | 3, 512m, tiny tiles, wild, power | 2,495 | 4,484 | 149 | 675 | 1,473 | held; slow |
| 22 | ec3c9f54 | 3, 512m, default, new ids: one disk is full for a minute | 2,280 | 1,657 | 23 | 436 | 711 | held |
| 23 | ec3c9f54 | 1, default, power: upgrade | 1,891 | 3,114 | 37 | 488 | 16 | held |
| 24 | 4ea5d248 | 3, 512m, default, 80,000 rows a second from 300,000 sensors | 1,558 | 1,364 | 30 | 285 | 534 | held; slow |
| 30 | 838fd15b | 3, 1500m, default: kill, pause, partition, an emptied node, all killed, a backup | 2,586 | 4,242 | 55 | 633 | 99 | held; slow |
| 31 | 838fd15b | 3, tiny, wild: power, damage, old disks | 2,147 | 4,057 | 154 | 585 | 1,633 | held; slow |
| 32 | 838fd15b | 3, default: upgrade | 2,162 | 2,913 | 60 | 483 | 62 | held; slow |
| 33 | 838fd15b | 5, little memory, wild: two at once, the trap, a full disk | 1,616 | 2,952 | 48 | 456 | 158 | held |
| 35 | 838fd15b | 1, wild, power: small log files | 1,799 | 3,290 | 161 | 484 | 365 | held |
| 36 | 838fd15b | 4 to 6: joins and drains with faults | 1,218 | 1,960 | 45 | 334 | 198 | held |

In the run of nine minutes, the tiles' files stayed at 12 to 24 MB after the first minute, the open files at about 134, and the process grew from 579 MB after one minute to 603 MB of its 805.

## The other runs

| commit | run | answers | result |
| --- | --- | --- | --- |
| 45d24c34 | damage: 35 cases, 0 with `recover` |  | held |
| 201ef04f | damage: 22 cases, 22 with `recover` |  | held |
| 838fd15b | damage: 11 cases, 11 with `recover` |  | held |
| before landing | shapes, 2g: 11 feeds, `checkpoint=1s`, `hot-bytes=8m` |  | answers held; **find 2**, at which the script ended |
| d283f999 | shapes, 900m: 61 feeds, `checkpoint=300ms`, `bin-rows=256`, `hot-bytes=6m` | 14,384 | answers held; **find 2** |
| d283f999 | shapes, 4g: 13 feeds | 3,394 | answers held; **find 2** |
| d283f999 | shapes, 1500m: 21 feeds, `checkpoint=500ms`, `recent=25000d`, `hot-bytes=5m` | 5,271 | held; no slab file was left for `recover` |
| a14db51b | shapes, 1g: 20 feeds, `checkpoint=500ms`, `recent=25000d`, `hot-bytes=5m`, `bin-rows=512` | 4,786 | answers held; **find 2** |
| 49d989fd | shapes, 1g: 39 feeds, `checkpoint=300ms`, `recent=25000d`, `hot-bytes=5m` | 9,474 | held |
| 49d989fd | shapes, 900m: 53 feeds, `checkpoint=300ms`, `recent=25000d`, `bin-rows=256` | 12,650 | held |
| d283f999 | loss: 5 rounds, 3 acceptances |  | held |
| 838fd15b | loss: 5 rounds, 3 acceptances |  | held |
| 45d24c34 | flood, 512m: 100 × 50,000 rows, new ids of up to 64 bytes | 858 | held |
| 45d24c34 | flood, 384m: 3 × 1,500,000 rows, new ids of up to 64 bytes |  | **find 3** |
| a14db51b | flood, 512m: 3 × 1,500,000 rows, new ids of up to 64 bytes |  | **find 3** |
| 0.4.1 | flood, 384m: 3 × 1,500,000 rows, new ids of up to 64 bytes | 128 | held |
| a14db51b | flood, 384m: 3 × 1,500,000 rows, new ids of up to 64 bytes |  | **find 3** |
| 201ef04f | flood, 1g: 3 × 3,000,000 rows, new ids of up to 64 bytes | 139 | held |
| ec3c9f54 | flood, 512m: 3 × 1,500,000 rows, 100,000 ids of up to 38 bytes |  | **find 3** |
| 4ea5d248 | flood, 512m: 3 × 1,500,000 rows, new ids of up to 64 bytes | 128 | held |
| 4ea5d248 | flood, 512m: 3 × 1,500,000 rows, 100,000 ids of up to 38 bytes | 128 | held |
| 4ea5d248 | flood, 384m: 3 × 1,500,000 rows, new ids of up to 64 bytes | 128 | held |
| 4ea5d248 | flood, 512m: 1 × 4,000,000 rows, new ids of up to 64 bytes | 130 | held |
| 4ea5d248 | flood, 512m: 12 × 500,000 rows, new ids of up to 38 bytes | 182 | held |
| 4ea5d248 | flood, 512m: 4 × 2,000,000 rows, 300,000 ids of up to 8 bytes | 129 | held |
| 49d989fd | flood, 512m: 3 × 1,500,000 rows, new ids of up to 64 bytes | 128 | held |
| 49d989fd | flood, 512m: 3 × 1,500,000 rows, 100,000 ids of up to 38 bytes | 128 | held |
| 838fd15b | flood, 512m: 3 × 1,500,000 rows, new ids of up to 64 bytes, beside slow exports | 139 | held |
| 838fd15b | flood, 13g: 1 × 25,000,000 rows, 700,000 ids of up to 8 bytes | 120 | held |
| 838fd15b | flood, 512m: 6 × 1,500,000 rows, 50,000 ids of up to 8 bytes, beside slow exports | 159 | held; some 429s |
| 838fd15b | flood, 512m: 6 × 1,500,000 rows, 50,000 ids of up to 8 bytes, beside slow exports | 159 | held; some 429s |
| 838fd15b | flood, 512m: 6 × 1,500,000 rows, 50,000 ids of up to 8 bytes | 151 | held |
| 0.4.1 | flood, 512m: 6 × 1,500,000 rows, 50,000 ids of up to 8 bytes, beside slow exports | 159 | held; some 429s |

Beside up to 30 slow exports, some requests got 429, since the memory for requests in flight was full. 0.4.1 does the same, and the same flood without them got none.
Many of those exports broke off; how many did so before the run's kill was not counted.

After a retention had dropped 5 million rows, `tiles` fell from 370 MB to under 2 MB within 8 s. `intake` still had its 197 MB 25 s later, when the run ended.

## Wrong guesses, and what was not tested

- The first wild feeds were dated two days back, so that their fast clocks stayed legal. One such run showed 52 MB of slabs turn into segments within seconds, presumably as old hours. From seed 16 on, feeds begin within the last hour, and the later shapes set `recent`.
- The mixed runs at ordinary rates never came near the heap's end. Only one plain feed, as fast as it would go, showed find 3.
- No cluster ran at Kestrel's rate, and only one lone node above 4g. Nothing ran with TLS, with wrong clocks, or for over nine minutes. So a slow leak, or a fault in slabs of hundreds of millions of rows, would not have shown.
