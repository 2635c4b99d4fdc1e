# One retry rule

## The problem

[Fifteen rules](the-overload-rules-counted.md) decided when to ask another node. `Scatter` and `Dispatcher` each probed, judged silence, backed off and charged the budget in their own way.
A batch's flight had three flags, two nullable streams and four times, and a share had four overlapping lists of nodes. A design review proposed one rule, and expected it to remove 400 lines.

## The rule

`peer.Retry` judges a request's latest attempt as on time, late or lost. A lost one is replaced for nothing, a late one out of the budget, and at 1.5 s the second attempt is owed.
A request with nowhere better to go reminds its node, at gaps that double. The caller says only what is usual and which node is next.

| before | now |
| --- | --- |
| `isLastChance`, for ordinary queries only | Any request is owed its second attempt |
| `isWorthLeaving`: two lengths of silence for writes, the shorter out of the budget. Reads had a third | A node is lost once it has been silent for a third of the attempt's time |
| `isOvertaken`, `isStuck`, `othersMayBeQuick`, `mayLeave`, `restless` | One time after which a batch is late. Whether its stream moves, and where the other batches are, no longer count, and no test missed them |
| `awaitsAFreeReplica` | A reminder is no attempt, so the share stays late until a replica is free |
| `turnBack`, `isStranded` | **Not gone, but smaller.** Two replicas of three may refuse while the third is dead, so those that refused must take turns (`Attempts.takeRefuser`) |

One rule is new. A share does not go to a replica that would search its files while one that has it in memory is merely busy, since such a search costs 10 to 50 times as much. Its gain was not measured here.

## What is usual for a batch

| option | result |
| --- | --- |
| a multiple of the last commit's time | Not built. An election would make every batch late, and the budget of 200 is too large to stop that |
| four times the time since the last batch that was committed elsewhere had left | One formula, which grows by itself while all writers stall. But `aBatchThatLeavesAWriterWithoutCreditIsStoredOnce` failed on 4 of 24 other seeds, where the old code failed on none. We guess that batches left in clumps, since each commit moves that time fourfold |
| that time once and twice the commit's own, but at least four times the commit's | None of 24, and the real runs below used it. But where cuts are slow, `NewLayersTest` stored 74,050 rows a second on its seed, against 99,933 before. On one other seed it stored 98,808, against 97,916 |
| **the same, with that floor only under the 1.5 s** | It is the old test for being overtaken, and `NewLayersTest` passes. It was run on the tests' own seeds only |
| also remembering the last commit on a second machine | No gain, see below |

The test of slow disks on every node, `itDoesIfNoCheckpointKeepsTheDiskToItself`, first failed on 5 of 8 other seeds against the old code's 2, and we blamed batches that leave at 1.5 s though all writers are slow.
That was chance. On 32 more seeds the old code failed 11 times, the last option 11 and the third 9. **So under that overload a third of the seeds leave writes in doubt, before and after.**

With the second option, `FailoverTest` passed on 17 other seeds and `SlowMachineTest` on 8. `DistantMachineTest` failed on one of 17, on which the old code fails too. 1,500 seeds of random faults passed.

## Real runs

Three alternating pairs ran `gridfold bench --scale 0.05 --rows 200 --memory 768m --preload 20s --drill kill,pause --down-time 3s --back-time 3s`, with all nodes and the load on three cores of a busy machine.
The new build also had [the memory queue](one-memory-queue.md). No query was missed and no answer was wrong. These are observations, not a benchmark, and **three times Kestrel's load was not tried.**

| ms | before | after |
| --- | --- | --- |
| slowest query in three kills | 100, 186, 122 | 213, 197, 142 |
| slowest acknowledgement in them | 243, 371, 244 | 350, 283, 249 |
| slowest query in three pauses | 31, 60, 22 | 32, 48, 44 |
| slowest acknowledgement in them | 1,040, 1,030, 1,090 | 1,020, 1,100, 1,080 |
| the same in the third pause alone | 93, 91, 49 | 80, 95, 115 |
| p99 of acknowledgements over 5 s with no fault | 25, 31, 20 | 35, 39, 35 |
| the same over 20 s, in three more pairs with the new build first | 29, 31, 41 | 39, 30, 36 |

The first row is worse in each pair, though the median over all nine kills is 100 against 106. The second of waiting in two pauses of each run is probably the election's time-out, which doubles when leaders are lost so often.

## The count

| | before | after |
| --- | --- | --- |
| rules for retrying and choosing a node | 15 | 14: numbers 32 and 33 became part of 41, and cold replicas are new |
| named constants in their files | 26 | 29: two were inline, and one moved here |
| classes that probe, judge silence and charge the budget | 2 | 1 |

**The code grew**, by about 160 lines. Most of these files was never about when to retry, but about whom to ask, when a cut is lost and what a 429 promises.
`ReplicaChooser` and `PrefixChooser` only choose, and are unchanged. So is `Puller`: its `isLate` waits for a push, which is no attempt, and its calls already end when a peer is silent.
