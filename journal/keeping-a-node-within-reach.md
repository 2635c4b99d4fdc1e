# Keeping a returning node within reach

## The problem

[At 3.5 x](holding-four-times-the-load.md#half-an-hour), a node that had been away for 17 s was not ready two minutes later. At 2.5 x four tiles were copied twice, and on a slow machine copies were outrun for six minutes.
The logs were gone, so the causes were found by reading the code, and each was then staged in `LeftBehindTest`. Seven of its eight cases fail on e818a358. The eighth shows that such a node passes every request on, which it did before too.

## The roofline

A row takes 34 bytes in the buffer and 11 in a tile, and costs 0.47 µs to apply. At 3.5 x the buffer grows by 48 MB a second, and always holds the 15 to 25 s since the oldest checkpoint.

| to make up for | by the buffer | by copying 20 minutes of tiles |
| --- | --- | --- |
| 17 s away, 4 s of starting and 20 since the checkpoints | 2.0 GB, and 27 CPU s | 19 GB: 47 s at the full pace, and 150 at the pace that real machines reached |
| 60 s away, after which the node is given up | 4.0 GB, and 55 CPU s | the same, or up to 48 GB with no retention |

So for as long as the cluster waits for a node at all, the buffer is the cheaper way. It never needs room for a tile twice, and it costs the peers no reading of files.

## Four causes

| cause | change | in the simulation: before; after |
| --- | --- | --- |
| **The buffer gave a node up at the moment of its return.** Past half full it still waited for a dead replica, up to five eighths. But one that had just registered had no heartbeat yet, or had not opened its files, and so counted as having no copy | Such a replica is waited for, as all that may have a copy now are, up to three quarters of the limit or of some disk's room. A node counts its disk's room too when it decides whether to hurry its checkpoints | Back at 55% full: a copy; none. At 65% of the limit or of the room: it had been passed already; no copy |
| **A hurried trim dropped all that it could.** So the buffer swung between 20 s and 56, and each swing passed every tile of the node at once, also one that had been copied a moment before | It drops only enough to bring the buffer a twentieth under the bound. Every copy then has the buffer's whole time | The buffer fell to 4% of its limit; it stays between 40 and 80% |
| **Work was thrown away.** A copy that broke off deleted its files. One that was installed and then passed again was fetched anew, from the other peer | `IncomingFiles` keeps what has come, and takes the tile's own files for those of an offer that have the same bytes. The same peer is asked again for as long as each attempt gets a file | Four copies in a row fetched 3.9 times the tile; under twice. With one step in 100 lost: never ready; ready |
| **Making room waited for the wrong thing.** A copy that fitted only in place of the old files asked its source to verify them, and gave up at once. It then counted as short of room, so it asked again only after 30 s, and then asked the *other* peer. Both read all their tiles through, and each tile took a minute or more | The attempt waits for its source, deletes the old files and goes straight on. So each tile is verified once | Six tiles on a disk with room for a third of one: no byte copied in 23 s; ready |

A copy also takes the old files' place if it would otherwise leave less room than the buffer has. Before, it could fill the disk to the reserve. The leader then trimmed past the node's other tiles, which could not write a checkpoint either.

By arithmetic, the buffer now covers an absence of about 35 s at 3.5 x, where it covered 15 to 20. At 2.5 x it covers the whole minute until the node is given up.

**Why a copy now ends.** No whole file is fetched twice from one peer, whatever becomes of the attempts. A tile that is outrun is closed, so the files that it still lacks grow only by late rows and by the peer's merges.
A node that cannot apply the feed as fast as it comes is never level, and no design changes that. But it now fetches each row about once.
`lateRowsInsideLiveRequestsDoNotOutrunIt` was outrun on one seed of eight, and passes on all of 44.

**What stays safe.** The trim still needs two copies in files. Old files go only after their source has read its copy through, and a kept file is read through like a fetched one. A damaged one is fetched after all.

## On real processes

[`tight_disk.py`](../experiments/coming-back/tight_disk.py) is that run with every size 120 times smaller: 173 MB of tiles on a tmpfs with a quarter more room, and a buffer of 34 MB. These are single runs, side by side on a busy machine. All 275 checked answers were exact.

| away for | e818a358 | d9cac8fb |
| --- | --- | --- |
| 17 s | ready after 67 s, with 181 MB copied and the same messages as in the large run | **after 21 s, with no copy** |
| 70 s, so that it is given up | after 79 s, with 189 MB | after 70 s, with 173 MB. The pace alone needs 50 s, and the start took 8 |

So the gain is in needing no copy. A copy on a tight disk is hardly quicker here, where a peer reads a tile through in two seconds.
The room of deleted files sometimes came back only after some seconds, most likely from their mappings. That tile then waits for its turn again, and another may delete its files meanwhile.

**It is a sound gateway.** From 20 s after its launch, no query was refused at any node in those four runs, also while it lacked its tiles. The quarter that was refused at 3.5 x fits two nodes that cannot carry that load.
A gateway narrows its windows when replicas report a line, so the excess is refused at the node that has no tiles, and the others' clients are spared. That is reasoned, and was not run again.

## Returns at three times the load

`experiments/coming-back/run.sh LAUNCHER roll` on 28897f43 and `kill` on 9f9458ca, alternately, on a quiet EPYC. Nodes had four cores, 13g and a start cache. **Only 10 s were preloaded, so about a minute was stored.**
No query or write was refused. Of 280 and 226 checked answers, four of 0.5.1's were within bounds and the others exact. Times of queries are in ms.

| | this build | | | 0.5.1 | | |
| --- | --- | --- | --- | --- | --- | --- |
| a pause of 4 s: the others' worst query | 87 | 55 | 34 | 142 | 91 | 193 |
| it resumes: its own worst | 87 | 90 | 79 | 1,360 | 1,030 | 926 |
| dead for 20 s: the others' p99.9 | 23 | 25 | 24 | 92 | 35 | 90 |
| while it returns: the others' p99.9 | 65 | 64 | 60 | 58 | 95 | 64 |
| acknowledgements' p99 then | 172 | 160 | 141 | 330 | 159 | 149 |
| it answers after, s | 3.6 | 3.2 | 3.3 | 35 | 30 | 35 |
| has caught up | 27 | 27 | 25 | | | |
| **is ready** | **36** | **35** | **34** | 39 | 34 | 39 |
| stopped and started at once: has caught up; is ready | 20; 32 | 18; 28 | 17; 28 | | | |
| the others' p99.9 then | 52 | 46 | 66 | | | |
| acknowledgements' p99 then | 161 | 183 | 356 | | | |

That last case stands for one step of a rolling restart. A whole one was not run, and with 0.5.1 neither. Acknowledgements also had a p99 of 338 and 350 in two of the pauses.

**All targets are met but the 25 s to be ready,** which is missed even with no absence. The second run's node spent these CPU seconds, of the 144 that it had in 36 s:

| applying and folding 80 million rows | the compilers | the stand-in | sockets, the buffer and the start | checkpoints and loads | the collector | the main loop, and the vector kernels' trial |
| --- | --- | --- | --- | --- | --- | --- |
| 47 | 34 | 16 | 13 | 9 | 6 | 9 |

To be ready at 25 s it would apply 12 million rows fewer, and need about 125 of the 100 that it has. That agrees with [the earlier count](faults-under-load.md#the-roofline-of-a-return), where holding the warm-up back and a gentler pace both lost, as did [profiles in the start cache](ready-means-warm.md#the-start-caches-profiles).
The stand-in gets almost no core until the node has caught up, and then needs 7 to 12 s. One that left out its writes when a real feed has warmed them might save 2 or 3 s, and was not built.

**Holding the first scrub back until the node is ready was built, and taken back.** With 19 minutes stored, that scrub reads 15 GB at 400 MB a second beside the loading of slabs. These runs had the change, but too little stored to show a gain.
A lone node with a damaged file then rearranged its sound ones before it found the damage and stopped, which `HarmedFilesTest` forbids. It failed on all of 12 seeds with the change, and on none without.

## A sudden start, and a power loss

`run.sh LAUNCHER cold` ran e60ce1ed and 9f9458ca alternately, three times each, at 1 x with three minutes preloaded. **The machine was not the quiet one:** the runs had 24 cores, and other work had the rest and the same disk.
30,000 queries a second, 85% of the most that were held, began at once. Then all nodes were killed, lost their page cache, and started after 3 s. Of 230 and 258 checked answers, 42 and 22 were within bounds and the others exact.

| | this build | | | 0.5.1 | | |
| --- | --- | --- | --- | --- | --- | --- |
| **the sudden start:** good in the first 10 s, where the generator was late | 90% | over 99% | over 99% | 12% in its last 2 s | 8% | 5% |
| queries missed then | 5,554 | 0 | 0 | 10,023 | 6,612 | 6,933 |
| the worst node's p99 from 10 to 15 s, ms | 34 | 32 | 15 | 2,970 | 3,000 | 1,750 |
| from 15 to 23 s | 50 | 19 | 22 | 803 | 146 | 41 |
| attempts to write that were refused | 0 | 0 | 0 | 67 | 30 | 10 |
| **the power loss:** the last node answers after, s | 14 | 10 | 11 | 11 | 12 | 11 |
| queries missed from 12 to 25 s | 1,452 | 0 | 888 | 4,849 | 4,894 | 2,031 |
| attempts to write that were refused then | 11,611 | 11,494 | 12,349 | 3,649 | 2,303 | 1,431 |
| the backlog is stored after, s | 27 | 28 | 28 | 21 | 17 | 16 |
| the worst node's p99 from 25 to 33 s, ms | 209 | 281 | 274 | 56 | 26 | 21 |
| the last node is ready after, s | 37 | 37 | 36 | 24 | 20 | 21 |

The sudden start meets its target, in one run only just. **The power loss misses both of its own, and the load is held later than with 0.5.1.** Fewer queries fail, but the backlog takes 6 to 12 s longer.
The cause was not traced. Two things are new since then. The stand-in and its compiling share the cores until about the 35th second, where 0.5.1 warmed only the code that real requests ran. And writes that are sent again now give way to queries.
The next step is this case with `--warm-up off` on the nodes, which tells the two apart. If it is the stand-in, a node that clients already need should end it.

## What was not built

| option | why not |
| --- | --- |
| Fetch the rows since the node's own checkpoint, by a scan of the peer, as an incremental backup does | They come out of order, at about 1.4 µs each, where a copy costs about 0.01 for each row of the tile. It wins only for absences under a hundredth of the tile's span, which the buffer covers. It would also have to drop erased readings |
| A default `buffer-bytes` of 8 GiB, which covers that minute up to 4.5 x | Built, and taken back. `CollapsesTest.aLateFeedAfterAFloodCostsNoQuery` then had a p99 of 315 to 750 ms for a limit of 200, on two seeds of four; its own seed passes with 4 GiB. Likely a flood's checkpoints gain from being hurried at two fifths of the limit, which was not traced |
| Wait for a node that is given up, while nobody can replace it | At 1 x the buffer could wait for five minutes. But a dead machine would then keep every disk's buffer at its bound for good |
| Compress the buffer | It would cost every write some CPU, for a case that disk room covers |

## Wrong turns

- **Equal checksums do not mean equal files.** Each page of a slab file ends with its own CRC32C, so the whole file's depends only on its length and its salt. A kept file must have the offer's outline too, which has a hash of its bytes.
- **Moving the kept files into `incoming` needed a sync.** The audit found a replica whose manifest named a file that a power loss could have taken away, since the move out of its folder was not yet durable when it moved back.
- **The first test of a tight disk passed without the fix.** One tile had room, and its old files were twice the size of its copy, which made room for all the others.
- **Keeping files made a test prove nothing.** Simulated replicas often write equal files, so `outdatedFilesMakeNoRoomForACopyThatIsDamaged` no longer had any to delete. A planted bug showed that, and the test now has a case whose files differ.
- **A repair's pace.** `manyLateRowsNeverMakeACopyExceedItsPace` stays expected to fail. Its late rows alone take the whole pace and cannot be held back, so a copy that kept the pace would never end.
