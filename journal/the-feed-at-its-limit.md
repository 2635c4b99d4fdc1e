# The feed at its limit

## The problem

The target is twice the readings a second of 0.3.1, beside 2,000 queries at p99 200 ms. With the [hot index](the-hot-index.md) a bulk load was half as fast
again, but a live feed was hardly faster, and past its limit the queries took seconds.

All figures are single runs on virtual machines whose speed moved by a factor of 1.6 from minute to minute. Shares of a profile mean more than rates.

## Where it stands

**The target is missed.** Three nodes of four cores ran within a quarter of an hour, beside builds on the machine's other cores, in steps of 14 s:

    bin/gridfold bench --seed 7 --cores 0-3,4-7,8-11 --load-cores 12-17 --preload 2m --warm-up 8s --duration 14s --feed RATES

| million a second offered | 0.3.1: stored; query p99; acknowledgement p99 | this |
| --- | --- | --- |
| 1.8 | all; 121; 249 | |
| 2.2 | all, with 6,744 refusals; 160; 2,800 | |
| 2.4 | | all; 120; 156, on 8.5 cores |
| 2.6 | 2.23; 194; 7,540 | |
| 3 | | 2.92; 844; 721 |
| 3.6 | | 2.7; 721; 6,130 |

On nodes of two cores with 500 queries a second, 0.3.1 stored 0.76 to 0.9 million at the most. This stored 1.5 to 1.8 million, at a query p99 of 140 to 370.

## The roofline

Every node holds every row of three, so four cores at 4.5 million a second leave 890 ns a row, queries included. The floor
counts the bytes that a stage must move at 5 GB/s, and 12 ns for each scattered line.

| ns a row, on one node | floor | before, at 2.2 million | after, at 3.2 million |
| --- | --- | --- | --- |
| parse, a third of the rows | 20 | 73 | 59 |
| divide by tile and encode, a third | 10 | 31 | 32 |
| send and receive | 25 | 51 | 40 |
| log | 15 | 50 | 26 |
| slice and decode | 10 | 20 | 16 |
| find repeats, and add to a tail | 45 | 90 | 99 |
| hot index | 90 | 220, and 84 to rebuild it | 172 |
| seal, and write the file | 90 | 246 | 128 |
| collector | 0 | 50 | 92 |
| main loop, Raft, HTTP and searches, which follow cuts and queries | 100 | 280 | 190 |
| compiler, in the second minute | 0 | 86 | 79 |
| all | 405 | 1,290 | 935 |

Segments are not merged in their first hour, so no such cost is in the table. Turning old and [regrouping](old-hours.md) add about 500 ns a row from then on.
Nor does a short step fill the window: ten minutes of such a feed are five times what the index holds, so the segments would answer most of each query.

## What each change gains

| change | effect |
| --- | --- |
| a seal takes each row's hash from its tail, expects sensors in the order of the last round, and does not look for them if a sample shows that none repeats | 247 to 218 ns at Kestrel's rate, and 296 to 260 in a flood, in `StoreBench`; its sensors fall from 11% of the store's time to 4%. The files are as large |
| rows go to a head's parts without a sort, and down the splits four at a time | 276 to 250 ns, and 207 to 195 |
| bins under half a second are twice as full | none that could be measured with rows in order. It halves the copies of the head that disorder causes |
| a slab ends as soon as its next bin is twice too full | a jump to five times the rate no longer ends the index, whose rebuild had taken 6% of the CPU |
| a node that is busy with rows gathers batches for up to 16 ms | on nodes of two cores at 1.5 million, the main loop, logs and connections fall from 340 to 215 ns. The median acknowledgement rises from 31 to 69 ms |
| at most two mixed collections in a cycle | 8 full collections to none on those nodes, in one pair. Tails are freed only by marking, which waits for them. Nodes of four cores still had 6 to 12 far past their limit |
| builds stop giving way when unsealed rows are short of memory, and no index is rebuilt then | not timed by itself. A seal of 0.13 s had taken 0.5 to 1.5 s, behind queries and tails' cells, and unsealed rows stood at their limit from 3 million a second |
| a batch's waiting copy is withdrawn | in the simulation no row is stored twice when a writer has no credit |
| sparse history gets no index | ten years in order of time, a row every 6 s: 69,000 ns a row to 1,400. Each bin of 16 s had held three rows |
| no index begins among rows of all times | CPU for each 5 million rows in random order, up to 50 million in 1 GiB: 23 to 33 s before, and 18 falling to 11 after. In order it is 7 |

One node of four cores, all of its CPU for a row in µs, in the third round of `FormatBench`. Rounds differ by up to a third.

| rows in a request | build | CSV | JSON | NDJSON | CSV, gzip | NDJSON, gzip |
| --- | --- | --- | --- | --- | --- | --- |
| 8, from 32 clients | 0.3.1 | 37 | 25 | 27 | 31 | 31 |
| | this | 39 | 31 | 36 | 43 | 47 |
| 1,000 | 0.3.1 | 1.2 | 1.5 | 4.5 | 1.7 | 2.8 |
| | this | 0.9 | 1.6 | 1.9 | 1.4 | 1.5 |
| 50,000 | 0.3.1 | 0.8 | 1.2 | 2.1 | 1.2 | 3.1 |
| | this | 0.7 | 1.4 | 1.0 | 1.0 | 1.1 |

Tiny requests are dearer than in 0.3.1. In one later pair of runs, side by side on a busy machine, 240,000 requests of 8 rows made as many cuts in both.
The extra CPU was the optimising compiler's (48 s for 21), the foreground pool's (22 for 11), and the main loop's and Raft's (52 for 39). HTTP took the same. It was not traced further.

## What lost, or was not built

| idea | why not |
| --- | --- |
| recycled log files | In a probe, a sync of 40 KB took 239 µs of CPU appended, 188 over old blocks and 162 with `O_DIRECT`: 0.02 cores a node. Its p99 was 6.1, 5.1 and 4.5 ms. Deleting logs and writing segments moved that p99 less than the disk's other users did |
| withdrawing a copy when the batch moves on | It lost its place in the queue, and at twice the limit a write took 2.5 s. Now the copies race |
| no cells for tails while seals are hurried | Far past the limit 12,645 queries were missed, against none. Taken back |
| an overloaded live flow earns credit as a late one, and none while the feed crowds the queries | On nodes of two cores it stored 1.0 and 1.15 million against 1.15, and missed as many queries. The load generator was late in all three. On four cores it stored 1.8 of 4 million. Taken back |
| one replica seals and ships | It would save 85 ns of 935 before the cost of copying, and replicas would need equal checkpoints. Not built |
| sealing from the hot index's order | The index has no sensors, and its bins are not a cut's rows. Splitting is only a fifth of a seal. Not built |
| a cheap first segment, sorted when the index drops it | Restarts and the windows before the index read those segments. Not built |
| filters for a segment's stragglers | Late rows search the cells of segments whose filters were dropped, for 25 ns a row in a flood. Not built |

## Wrong guesses

- **"A backfill cannot slow live writes."** Its overtaken batches marked streams as slow for every flow. All live writes then went to one writer, and
  used up its credit. Each urgency now has its own marks.
- **"Larger batches cost only the acknowledgement."** Each writer could overdraw its credit by one, which took the slowest query at twice the limit from 170 ms to
  192-246 on eight simulated seeds. A live batch must now fit in the credit, and they are 162-186.
- **"An index that is of no use costs little."** See the last two changes.

## What is left

An acknowledgement waits for two syncs in turn, on a disk whose own p99 was 5 to 10 ms, so 15 ms was not reached. At Kestrel's load over half of the CPU
follows the cuts, and no method has more than 2% of it.

Far past the limit the index used to end, and queries took seconds. [Floods of rows](floods-of-rows.md) has what came of that.

No rate has been measured over two turns of the hot index.
