# Short of cores

## The problem

On three machines of four cores, `chaos` seeds 331 and 332 [broke `queries-go-on`](checking-one-cluster.md). The machines' tunnel
takes about one core of each, so every waste showed. No run below lost a reading or gave a wrong answer.

## Causes

| what clients saw | cause | what was done |
| --- | --- | --- |
| searches of milliseconds in a crowd | a closed tile gets no later rows, so its last heads never closed. About 70 filled the heads' share, and the live indexes were ended | a tile's end closes its last bin |
| a stall of 1 to 4 s as a node became ready | it accepted 16 connections a round, and its rounds were long | 256 a round |
| a ready node refused queries | it was ready once caught up, while it could not yet keep up | it is ready only once it keeps up |
| a sixth of a flood's search was done twice | a preempted small search counted as overrun | overruns count CPU time |
| one node refused beside idle peers | the short path never left the node | it passes queries on when its wait is over 40 ms and twice a peer's |
| 429 with healthy replicas at hand | a replica that was far behind used up the retry budget, and old versions were gone by the retry | its reply gives its lag, and that retry is free. Versions last 2 s |
| 503 beside a full disk | being behind counted as unavailable | it is 429 |
| a burst of 429s after one stall | a steep wait set off shedding at once | shedding begins when clients give up waiting |
| everything refused as a feed resumed | the hot index gave up but kept 6.2 GB resident. Segments thrashed in 5 GB of page cache, at 1.3 GB/s | the pool gives its holes back once half is free |

## Every run

The commands are [the earlier ones](checking-one-cluster.md), with `--memory 6g`. The system changed between any two runs of a seed.
The figures are failed queries that a healthy node owed, counted by a script from the record and the faults' times.

| seed | build | failed | |
| --- | --- | --- | --- |
| 331 | at the start | about 340 | the pair was ready after 15 and 20 s |
| 9 | joining before the warm-up | about 350 | a diagnostic run. All came just after a node was ready |
| 332 | second | 11, and about 1,080 | the slow machine, and the full disk |
| 331 | third | dozens | the pair was ready after 31 s |
| 332 | third | 82, and about 1,300 | and 76 writes, by the credit rule below |
| 331 | fourth | none | the pair served after about 14 s, but its second node was ready only after 38 |
| 332 | fourth | 83 | in one burst; and 10 writes |
| 332 | seventh | 13, and about 670 | bins that were too large, and half a second at a change of layer. Its other checks were not run |
| 331 | ninth | none | 39 writes got 429, in the partition and as the pair returned. The pair was ready after 16 and 22 s |
| 332 | ninth | 309 | beside the full disk, in seconds 219 to 221, after the crowd's tiles were split. The causes were [found later](why-healthy-nodes-refused.md) |

Seed 12 with four nodes on one machine passed on the ninth build: none of 4,883.

With the pool's memory given back, the `outage` drill refused 4,791 queries for 405,871, and stored 891,000 readings a second for 213,000.
That run had a little less data, as no other drill came first. The feed was still 230 s behind after 300.

## What failed

- **Joining first, and warming up meanwhile.** The stand-in lost its cores to the catching up, and served 3,000 queries for 20,000. Two rolling
  restarts refused 2 and 48 queries. After a power loss it gave 22 to 30 s on one machine, but 69 to 81 on three.
- **No credit while folding lags.** A feed at twice the limit then stored 31% and 82% of the limit, against 136%.
- **A gateway queue of 600 ms, with a lasting state of overload.** A slow disk made it refuse.
- **Client loops at the priority of writes.** The p99 fell from 146 to 50 ms on separate machines, but rose from 10 to 24 on shared cores.
- **Cheaper compiling.** Less inlining saved 15 of the compiler's 60 CPU seconds. No speculation saved 30, but made searches a third dearer. Thresholds changed nothing.

## What each mechanism gains

One was turned off at a time, in the simulation unless noted.

| off | with | without |
| --- | --- | --- |
| credits, at twice the feed's limit | 99% of the limit stored, and the slowest query took 172 ms | all is accepted, and queries fail |
| the memory account, in the same | | no change, as credits keep the queue under 0.6 of its 4 MiB. With credits off too, it is what bounds the queue |
| shedding, in a flood of queries | p99 129 ms; 300 long series answered | 2,685 ms, and never level; none |
| the deadline | 300 long series | no change. It matters only for what shedding has let in |
| the retry budget | 135 shares for 100 queries; 96 when calm | 215 |
| retries | | one lost answer or stuck replica fails the query |
| passing queries on | p99 77 ms | 1,049 |
| the scheduler's priorities, on real nodes | p99 10 ms, and 24 for writes | 24 and 72 |
| the warm-up | | see the first failure above, and [its entry](one-warm-up.md) |

The kernel's priorities were needed after all, as were [five mechanisms for writes](credits.md#needed-after-all).

## What is left

- **A restarted node was slow for a minute.** It now [rehearses](coming-back.md) before it is ready.
- **A feed that resumes ten minutes behind** is slowed for the queries now, and [is not level in five minutes](floods-of-rows.md).
- **Forty merge workers that crash while a cell splits** were tried at full size only in the simulation.
- **A node at its limit answers late.** We blamed a queue in the sockets, [wrongly](why-healthy-nodes-refused.md#a-flood-of-queries). It waits 300 ms before it sheds, and passing queries on costs it more than it saves.
- **Reads of mapped files take the disk's read-ahead**, which was 8 MiB. A working set just over the page cache then costs far too much. [That is mended](past-the-index.md).
