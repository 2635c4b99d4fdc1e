# The lane and the gate

## The problem

0.5.1 was quick while nothing changed. At twice its capacity it gave 1,351 **good** answers a second, which are those within 200 ms, where it could give 19,000. A study knocked out one suspect at a time. Most of its figures are single runs.

| suspect | evidence | verdict |
| --- | --- | --- |
| cold code | The compilers took 3.7 of 12 cores. After 40 s of lighter queries, a sudden 16,000 had 14,487 good in place of 480 | the trigger |
| writes wait behind searches on the same loops | They passed the client's 2 s, were stored all the same and came again: up to 84% repeats | keeps it going |
| no bound on the searching | In one collapse 82% of the search time had left the short path, at 1 to 2 ms an answer | keeps it going |
| the generator's queue for connections | Without it, 5,826 good in the first 10 s | much of what `bench` showed |
| folding that gives way; deoptimisation; the collector | 95 and 89 good against 148; 0.4 of 9 cores | nothing |

A stress test found two more faults. Waiting searches pinned their versions in no account and past their deadline: 302 of 478 live MiB, and a node of 1g ended after a minute.
And Netty's epoll accepts one connection a round whatever its option says, so as few as none of 300 new clients had a reply in 10 s beside one bulk load.

## The prototype

It is in [experiments/overload](../experiments/overload/README.md). On a busy Xeon, with a sudden 7,000 queries a second:

| build | good a second | acknowledgements' p99, ms |
| --- | --- | --- |
| 0.5.1 | 0; 1 | 14,221; 13,697 |
| its lane alone | 0; 53 | 17,695; 15,335 |
| its gate alone | 1,679 | 8,323 |
| both | 6,860; 6,097 | 100; 84 |
| all six parts | 6,897; 5,837 | 99; 163 |

On a quiet EPYC it took the 1,351 to 25,761. Holding a refusal for 70 ms, as CoDel does, failed: 707 good where 0.5.1 had 17,068, since the queue moved into the client. Its door for writes left 1,719 of 3,000 queries good in a flood of rows, where 0.5.1 had 2,730.

## What was built, and why it differs

| question | the prototype | kept | why |
| --- | --- | --- | --- |
| how writes avoid searches | a connection moves after its first write | **the searches move.** No loop with a socket searches | A proxy's connection has no kind, and TLS needs no care. Refusals wait for no search either |
| what the gate bounds | queries from their round to their answer | searches, one for each core | A place that is held through a round or a remote read lets one slow link or tile stop every query. A peer's read can join the same line |
| order | newest first | in order | Newest first doubles the worst wait after a short stall at half load. Reasoned, not run |
| fairness | none | deficit round robin by time, over tokens and then datasets | Equal counts would let dear searches starve cheap ones |
| what a waiting search keeps | its version | a handle that the replica can empty | A deadline bounds the wait, but not the bytes |

A hand-over costs a wake-up, about a tenth of a search. So a thread that is awake takes the next three, and hands a millisecond's answers back together.
`LongWait`, `dropsOldest`, `isFullEverywhere` for small queries and the stealing between loops are gone. The early clients' cap is still there.

## Figures

Three nodes of four cores and 13g on a quiet EPYC, 1.6 million rows a second, boxes three times as wide as usual, and **under two minutes stored**. One `bench` drove both builds, alternately, with 3,000 connections to a node:

    bin/gridfold bench --launcher BUILD/bin/gridfold --cores 0-3,4-7,8-11 --load-cores 12-31 --memory 13g --check 1 --warm-up 0 --sides 3 --preload 5s --scale 4 --query-connections 3000 \
      --phases 3s:0,10s:15000,5s:15000,10s:15000,2s:38000,10s:38000,2s:57000,10s:57000,3s:9000,3s:9000,3s:9000:burst

Two of 0.5.1's three runs had not ended after 240 s, which was the limit for this and the run at 1 x together, and left no figures. A ramp, run once on an earlier commit, was level at 17,400 queries a second.

| | 0.5.1, one run | ef7bb729, three runs |
| --- | --- | --- |
| sudden 15,000: good in the first 10 s | 109 | 1,180; 4,920; 1,850 |
| in the next 5 s | 60 | 7,300; 9,850; 9,520 |
| in the 10 s after those | 2,320 | 12,600; 12,900; 15,000 |
| 38,000: good in the first 2 s | not kept | 1,400; 10,400; 5,770 |
| from the third second | not kept | 16,800; 18,200; 23,500 |
| a 429's p50 and p99 then, ms | | 6/520; 3/198; 2/203 |
| 57,000: good from the third second | 741 | 18,000; 20,800; 17,700 |
| a 429's p50 and p99 then, ms | 157/5,050 | 9/205; 6/182; 9/200 |
| acknowledgements' p99 then, ms | 24,100, and 2,509 refused | 297; 274; 272, and none refused |
| level after that flood | not within 9 s | after 1 s, each time |
| 3,000 dashboards at once | still collapsed | all, within 164; 149; 152 ms |
| at 1 x: cores; queries' p50 and p99, ms | 2.68; 3.2/11.6 | 2.59, 2.52, 2.61; 3.2/9.4, 3.2/11.1, 3.2/16.1 |

No checked answer was wrong. 0.5.1 never recovered from the sudden start here, so its later rows are not those of a warm cluster.
**Missed:** 429s take about 200 ms at p99 and not 150, and the cold start is far from 90% good and is not held from 15 s on.

The same command then ran on a7f16ea5, with time for every run. The host was busy at first: the machine's cores waited 181, 36 and 1 s for it in 0.5.1's runs, and 110, 1 and 1 s in the others. So only the third pair is like for like.

| | 0.5.1, three runs | a7f16ea5, three runs |
| --- | --- | --- |
| sudden 15,000: good in the first 10 s | 63; 86; 3,860 | 139; 6,970; 1,830 |
| from 15 to 25 s | 54; 967; 15,000 | 5,860; 14,900; 14,900 |
| 38,000: good from the third second | 1,040; 8,040; 14,100 | 5,760; 26,300; 18,100 |
| a 429's p99 then, ms | no reply; no reply; 1,430 | 340; 274; 201 |
| 57,000: good from the third second | 1,300; 8,660; 24,000 | 4,960; 24,400; 18,300 |
| a 429's p99 then, ms | no reply; no reply; 100 | 582; 199; 196 |
| million rows a second then, of 1.6 | 0.96; 1.02; 1.61 | 1.61; 1.60; 1.61 |
| acknowledgements' p99 then, ms | 48,500; 37,000; 154 | 627; 293; 289 |
| good of 9,000, 3 to 6 s after that flood | 2%; 25%; 100% | 100% each time |
| the slowest of 3,000 dashboards, ms | 2,412 missed; 5,340; 144 | 195; 152; 142 |

No checked answer was wrong. This build never collapsed, and kept the feed whole on a starved machine too. **But where 0.5.1 did not collapse, it was better in a lasting flood:** 24,000 good against 18,300, with quicker refusals and acknowledgements.
Its line was 10 ms and not 40, and its sockets did not have the feed's priority. Those are the first two things to try.

One run each with the study's own driver, on an earlier commit, gave for 0.5.1 and for this: with a pool of 400 MB and 8,000 offered, 34 and 1,745 good in the first 15 s, and 5,170 and 5,930 in the next.
At ten times the feed of 1 x, 1.7 and 2.1 million rows a second were stored, and 1,791 and 1,838 of 2,000 queries were good. At 1 x the nodes took 2.70 and 2.46 cores.

### What each part gains

One run each, on one commit, with the patch `knock-outs`. These offered 16,000, 50,000 and 75,000, and the generator was late in most runs that queued.

| lane | gate | good from 15 to 25 s of the sudden start | at 50,000 | at 75,000 | a 429's p50 then, ms | acknowledgements' p99 then, ms |
| --- | --- | --- | --- | --- | --- | --- |
| no | no | 16,000 | 0 | 0 | none | 602 |
| two loops | no | 6,440 | 0 | 0 | none | 553 |
| no | yes | 14,800 | 19,400 | 7,550 | 184 | 324 |
| two loops | yes | 8,160 | 18,300 | 9,050 | 291 | 363 |
| **four loops** | **yes** | 15,100 | 22,600 | 24,100 | 8 | 242 |

Here the gate is what ends the collapse, and the lane is what keeps refusals quick in a heavy flood. The lane showed no gain in a cold start on this machine, where the best run had neither part. The study's slower machine needed both.

With both fixes of the stress test, all 900 new clients had a reply. The node of 1g lived through 150 s, its slowest reply took 4 s, and full collections left up to 390 MiB.

## Wrong guesses

- **Half as many loops as cores would protect the searches from a flood of refusals.** The kernel shares by threads, so two loops got too little, and the queue moved into the client.
- **A line that has not shrunk for 1.5 s is overload.** At usual rates it is mostly a node that is slow for a moment. So a burst is again up to 2 s of work, or 8,192 arrivals. It costs the first second or two of a flood.
- **The search thread can plan too.** A query for tiles elsewhere then waited in this node's line only to be passed on.
- **Only the line needs counting.** A slow round emptied it, let in all arrivals, and then had them refused late. Those in a round now count, but do not prolong the overload, or a distant voter would keep it on for good.
- **Clients that give up need no rule of their own.** Their searches cost nothing, so the wait seemed short.
- **Large reads need only a bound of 2 s.** An independent test offered queries of sensors, at 50 ms each, at twice the capacity, and none was good. They now keep a short line once they have been full. That took the simulation from 0 of 500 good to over 450,
  but the real test only to 16 to 29% of the capacity, on a very busy machine. Percentiles had from 0 to 108% before, and 0 to 13% after, also there. A later run of `known-issues/dear-queries-in-overload.py` had 90% for sensors and none for percentiles, so it is still open. Both kinds pass the gate twice, for totals and then for tallies, and their adding up has no gate. The second pass should keep its place.

## What it costs

- Clients that each await their answer, over 128 of them and with a wait over 40 ms, get 429 after 8,192 queries. 0.5.1 bore with them for a minute. Below that count and below 2 s nothing is refused early: 400 clients with queries of 10 ms waited 1.6 s, and those that asked for percentiles, which pass twice, got 429 only at their deadline.
- In the simulation of new tiles on small nodes, 4 of the first 10 seeds hold, where about two in three did. A late feed amid retries had more queries refused, 14,090 against 6,951, at a p99 of 1.1 s against 3.3.
- Clients that retry a 429 at once spend the cores at the feed's priority. That was not measured.
- Only a query's search passes the gate. A gateway whose tiles are elsewhere still scatters on its main loop, bounded only by 4,096 open reads. In the simulation of four times the load with little memory, tasks and messages take over 2 of 6 cores, and the feed still collapses.

## For the one controller of writes

`WriteBudgetTest` had a hole: a search that was passed on cost nothing there. As it stood, 0.5.1 passed on 8 of 8 seeds with a p99 of 60 to 119 ms, and this build on 1 of 8, since it passes fewer on. With those searches priced, 0.5.1 refuses 36% of the queries and has none good.
This build stores 91 to 97% of the limit, refuses some queries on 3 seeds of 10, and has a p99 of 233 ms or more on all. From 54 to 98% are good. So that promise is now a test that is expected to fail.

1. **A refused query switches the pacing of live writes off** (`WriteBudget.refusesQueries`), so a flood of rows that causes one refusal keeps all it has taken. For a flow that is overloaded, only refusals in an overload of queries count now. Counting only those for every flow was wrong: a flood of dear queries then cost 1,175 of 10,000 live writes before it was known as overload. The prototype refused early, so this latch, and not its door, may be why its queries suffered.
   Pacing an overloaded flow regardless also ended the latch here, but [a real run](one-wait-and-one-budget.md) once showed what that does to a feed that is behind. The controller should compare the queries' demand with a share of their own.
2. **No constants cure the swing.** Nine sets of headroom, fall, rise and wait were tried. Of the five that ran on six seeds, the best held on four. Shares of a fifth stored only 80 to 87%, and were no quicker.
3. Rows came at over the limit for 1.2 s while queries waited over 100 ms, and in lumps of twice the mean. The share test, which flips between a third and a quarter, and whole batches that pass on borrowed time are the suspects.
4. `QueryGate.waitNanos` knows the line before anyone has waited in it, so it is an earlier signal than `CoreLoad`'s.
