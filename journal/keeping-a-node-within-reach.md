# Keeping a returning node within reach

## The problem

[At 3.5 x](holding-four-times-the-load.md#half-an-hour), a node that had been away for 17 s was not ready two minutes later. At 2.5 x four tiles were copied twice, and on a slow machine copies were outrun for six minutes.
The logs were gone, so the causes were found by reading the code, and each was then staged in `LeftBehindTest`. Seven of its eight cases fail on e818a358.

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
| **Making room waited for the wrong thing.** A copy that fitted only in place of the old files asked its source to verify them, and gave up at once. It then counted as short of room, so it asked again only after 30 s, and then asked the *other* peer. Both read all their tiles through, and each tile took a minute or more | The attempt waits for its source, deletes the old files and goes straight on. So at most four tiles are without files, and each is verified once | Six tiles on a disk with room for a third of one: no byte copied in 23 s; ready |

A copy also takes the old files' place if it would otherwise leave less room than the buffer has. Before, it could fill the disk to the reserve. The leader then trimmed past the node's other tiles, which could not write a checkpoint either.

By arithmetic, the buffer now covers an absence of about 35 s at 3.5 x, where it covered 15 to 20. At 2.5 x it covers the whole minute until the node is given up.

**Why a copy now ends.** No whole file is fetched twice from one peer, whatever becomes of the attempts. A tile that is outrun is closed, so the files that it still lacks grow only by late rows and by the peer's merges.
A node that cannot apply the feed as fast as it comes is never level, and no design changes that. But it now fetches each row about once.
`lateRowsInsideLiveRequestsDoNotOutrunIt` was outrun on one seed of eight, and passes on all of 44.

**What stays safe.** The trim still needs two copies in files. Old files go only after their source has read its copy through, and a kept file is read through like a fetched one. A damaged one is fetched after all.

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
- **A repair's pace.** `manyLateRowsNeverMakeACopyExceedItsPace` stays expected to fail. Its late rows alone take the whole pace and cannot be held back, so a copy that kept the pace would never end.
