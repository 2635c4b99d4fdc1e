# The write path's cost

## The problem

In 0.4.1 a further row cost three nodes 2,450 ns, against a floor of 150. About 1,000 of those were spent before the store, the collector included. A row was copied 39 times and allocated 1,800 bytes,
and a request changed threads 35 times. [One beat](one-beat.md) and [reused log files](reused-log-files.md) have their own entries.

## Each change by itself

All were timed on a very busy Xeon, where one build varies by a third. Figures in ns a row are from `WritePathBenchmark`.

| change | before | after | |
| --- | --- | --- | --- |
| rows are routed a level of the tree at a time; with joining and encoding | 65 to 101 ns | 37 | one run, beside one of 66 |
| numbers and times are parsed from whole words, and the usual header needs no tokenizer | 155 to 248 ns | 131 to 200 | four pairs gave 248, 198; 202, 140; 179, 200; 155, 143. The floor is 28 |
| the same, bytes a row in requests of 1,000 | 143 | 85 | |
| small batches and chunks stay on the main loop, and the pool gets bundles of 96 KiB, not 16 | 1,230 wake-ups of the pool a second | 270 | its CPU fell from 0.117 cores to 0.071, but the sum fell only from 0.85 to 0.83, within the noise |
| frames are put together in a reused array | 88 bytes a row | | not measured again |
| with 400 datasets, a cut's versions are pinned once for all its rounds | 0.084 cores | 0.067 | one run each, at two rounds a cut, and within the noise. 1 x has about ten |

## What failed, or was left

- **A fixed number of steps for each row's walk down the tree** gave 70 to 81 ns, from 79 to 92. The guess was that its last branch was the cost, but the walk still took 24 ns.
- **One batch of 16,000 rows for a bulk request** would save a copy. With long sensors its array takes whole regions of the heap, which no lease counts. It is 91d2bcc0, and was undone.
- **A short cut to a replica's newest version** did not make pinning cheaper: 0.077 cores, from 0.067.
- **Adding rows on the main loop.** A store can wait for a lock or a page, so it stays in the pool.
- **Chunks' sockets on the main loop.** After the beat their thread has 4% of the wake-ups. Its lane also keeps a batch and its withdrawal in order, and large frames away from queries.
- **Rounds for queries 3 ms apart** saved 0 to 0.65 cores in a prototype, but trebled the queries' p50. A query still costs what it did outside its search.

## Together

9172b80b ran alternately with the same commit plus these changes, without the reused frames, on a quiet AMD EPYC. Seeds were 920101 to 920103, and all 429 checked answers were exact.

    bin/gridfold bench --launcher CHECKOUT/bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-23 \
      --memory 13g --preload 2m --warm-up 30s --check 30 --duration 30s --seed SEED

| at 1 x | before | after | target |
| --- | --- | --- | --- |
| cores | 3.45, 4.03, 3.99 | 2.90, 2.81, 2.78 | 2.6, from 3.6 |
| acknowledgements' p50, ms | 6.6, 7.9, 7.7 | 21.2, 21.8, 21.9 | |
| their p99 | 19.8, 25.6, 24.2 | 37.6, 36.6, 39.9 | 40 |
| queries' p99 | 7.0, 9.5, 9.1 | 8.7, 7.5, 9.2 | |
| their p99.9 | 17.4, 21.6, 18.4 | **37.6, 22.4, 39.4** | |
| the preload, million readings a second | 2.50, 2.32, 2.30 | 2.13, 2.40, 2.40 | 7 |

The queries' p99.9 is worse, and the cause was not found.

**The bulk load gained nothing.** That preload lasts 25 s from a cold start. A longer one on the busy machine, with nodes of 3 GiB and the store of that day, shows where a row's time went after these changes:

| | ns a row | bytes allocated |
| --- | --- | --- |
| the store: tails, folding, sealing and merging | 3,460 | 1,820 |
| the collector; the compiler | 583; 361 | |
| parsing | 169 | 126 |
| encoding and copies | 138 | 387 |
| cuts and credits; wake-ups | 120; 37 | 8 |
| peers' sockets; HTTP | 65; 60 | 77 |
| the buffer's log; Raft's | 43; 11 | 1 |
| slicing; routing | 22; 15 | 20 |

So the way to the store is now an eighth of a row's cost there. Its largest remaining allocations are the decoded rows on each replica (138 bytes), the parser's builders (120), the parts of messages (92) and the body (76).
