# Seeds that flipped

[Three savings for large clusters](thirty-machines-at-24-times.md#taken-back) had been taken back, because a few seeded tests failed with them. Each of those also failed on other seeds without them.
So each was traced, by running the test on many seeds and reading the first failure's trace. The savings are in the product again. No test's limit or seed was changed.

| test | how often | cause | what was done |
| --- | --- | --- | --- |
| `NewLayersTest`: a join refuses a query | 10 of 24 seeds | **The test.** Its client sent to a new node from the moment that the test had decided to start it. In the traces that were read, the node had no process yet, or had not joined | The client sends to it once it has joined, ready or not. 0 of 21 |
| `WriteCreditTest`: 503 in place of 429 on slow disks | 4 of 40 seeds lose their leader, and one of them for long enough to fail | **A storm of elections** | An election waits by its own syncs |
| `NamesakeTest`: the cluster never heals | 1 of 200 | **A node that waited for an operator did not say so** | It says so |
| two of `SlowCopyTest` | | A copy under late rows ends only just in time | [Copies were rebuilt](keeping-a-node-within-reach.md) |
| a third, which flipped on top of that | 2 of 6 | While a copy ends, late rows have a page of credit at each writer. Three small batches in a row drew one writer, and the third was refused | Late rows and history take the streams in turn. 1 of 8 other seeds still fails, which was not traced |

**My wrong guess** had been that the join's refusal came of the hand-over of tiles, and the known issues said so. Nobody had looked at its time, which is 30 s before any tile moves.

## A storm of elections

A sync takes 150 ms there, and `election` is 300. A vote costs two syncs at the candidate, and two more at each voter. But a first ballot was given 100 ms, and the next 200.
So the first two or three always lapsed, and each left the members with more votes to sync. The time-out grew only from a vote that came too late, or from leaders that were lost in a row.

A member knows how long its own vote has just taken, and the others' disks are usually alike. So it now gives a ballot twice that, and bears as long a silence of the next leader. With syncs under 25 ms that changes nothing.

| seed | terms, and ms until the last ballot: before | now | writes that got 503: before | now |
| --- | --- | --- | --- | --- |
| 72 | 5; 2,664 | 4; 2,111 | 2,138 | 746 |
| 78 | 6; 3,024 | 3; 1,503 | 3,302 | 346 |
| 86 | 16; 8,532 | 5; 2,755 | 11,243 | 2,827 |
| 87 | 11; 5,398 | 3; 1,202 | 6,469 | 0 |

The times count from when the disks became slow, and the first leader is lost after about 700 ms. It still is, since it sends no heartbeat while it syncs.
Taking any stall of the consensus loop as the measure was not built. A paused process would then be slow to replace a dead leader for half a minute.

## A ledger that waited in silence

Seeds 32 and 36 had once never healed under [another patch](../experiments/coming-back/README.md), with two members that asked each other's roll call for ever. That could not be repeated, with that patch on two commits or with five mixes of the savings.
Seed 91 of 200 showed the same sign. A twin takes a member's name and registers, which only one other member learns. Both others lose power, and the twin is lost for good.

The original still runs. It is offered a ledger with a start that its folder never made, by one witness, which is [how a trial's folder looks](one-cluster.md). So it keeps that member out, and the member cannot end its roll call.
That is by design, and an operator must empty the original's folder. But only a node that had yet to join gave that reason. This one said that it could not reach a majority. Now it gives the reason and the step, in `/readyz` and in its status.
