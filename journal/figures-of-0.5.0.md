# The figures of 0.5.0

These are the runs behind [the benchmarks](../docs/benchmarks.md), which give the machine and the commands. None is left out, and none was repeated.
There were under two and a half hours, and a run could last 15 minutes at most. So most questions got one run, with few answers checked, and nothing ran for 30 minutes.

Latencies are p50/p99/p99.9 in ms. "Wait" is the seconds that the machine's cores waited for the host's. "Answers" are those found exact, and those only within bounds; none was wrong.

## Above the usual load

| seed | load | wait | preload, million/s | the start of the queries | timed queries | acknowledgements | cores | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 910101 | 3 x | 3 | 3.34 | p99 136 over 45 s; one write refused | 4.2/16/40 | 24/50/109 | 5.9 | cut off before its check |
| 910401 | 3 x | 2 | 3.63 | p99 1,780 for 15 s, then 22 | 4.3/18/49 | 25/428/1,070 | 6.1 | 24, 2 |
| 910402 | 3 x | 629 | 3.03 | 148,552 missed in a minute | 7.4/57/151 | 34/89/131 | 8.4 | 25, 6 |
| 910103 | drawn, 2.5 x | 293 | 3.28 | 2,933 missed in 15 s; p99 3,560 in the next 15 | 5.8/32/115 | 28/109/432 | 8.2 | 63, 1 |

- **The mean cost of 3 x is half of the cores. Starts and single stalls fail it.** In 910401, acknowledgements had p99 1,040 in one span of 15 s, while queries had 25. The cause is not known. The nodes share one disk.
- On the busy host a search cost 620 µs, against 357 and 376. That run also made fewer practice searches: 68,000, against 185,000 in 910401.
- 910101 went on to kill each node in turn. I had allowed about ten seconds for a restart, but **the first node was ready only after 149 s,** and the run was cut off at 885 s, before the second node's step ended.
  The three minutes had 5/56/313, 5.2/80/219 and 5.6/136/420, on 7.3 to 8.1 cores. Nothing was refused.
- The drawn fleet had 19 minutes stored and no retention, which may be less than its longest series asks for.

## At the usual load

| seed | what | wait | preload, million/s | result | answers |
| --- | --- | --- | --- | --- | --- |
| 910102 | the storm | 1 | 3.41 | Before it, 3.2/11/23 on 2.36 cores. In it, 9.6/94/151 on 9.2, with acknowledgements at p99 108. Stored after 102 s; 26,297 late writes were put off | 53, 0 |
| 910201 | the most queries | 4 | 3.26 | The first 20 s of 10,000 had p99 549, and one write refused. Held: 28,100 at p99 26, and 33,600 at 43 on 9.7 cores. Not held: 35,200 at 340, 36,900 at 266, 40,300 at 134 and 48,900 at 549 | 135, 0 |
| | then a flood of 101,000 a second | | | 879,815 queries had no reply in 6 s, and the drill's note counts no 429. Nine attempts to write were refused after it. The generator was late, so some of the queue may have been its own | |
| 910202 | the crowd | 53 | 3.24 | Held: 9,360 at p99 36, and 10,200 at 35 on 8.5 cores. Not held: 10,700 at 85, and 11,300 at 73 | 71, 0 |
| 910203 | all killed, then each emptied | 1 | 3.35 | Before them, 3.4/15/40 on 2.86 cores. Level 18.8 s after the restart. Each emptied node's step was held, at p99 14 to 19 | 80, 0 |
| 910204 | 800 datasets | 1 | 1.79 | The first 20 s had p99 541. Then 3.9/29/50 on 4.31 cores, and 10.9 bytes a copy | 39, 0 |

From 35,200 to 40,300 queries a second, over a core was still idle. In each of those steps the worst query and the worst acknowledgement both took 330 to 660 ms. So a stall may set that limit, and not the cost of a query.

## Against other builds

Both had seed 910301, `--preload 16m --duration 15s --check 3`, and the tool of 5e92d97c. Neither ran alternately with 0.5.0, or on the same machine.

| build | further options | result | answers |
| --- | --- | --- | --- |
| e48499f | `--warm-up 20s --slow-write 25ms`, and no `--memory` | 11,988 queries missed, and 270,000 of 400,000 rows a second stored, on 11.7 cores. That was better than its warm-up, so it might have recovered later | 14, 9 |
| QuestDB | `--peer-only --warm-up 40s --peer-rates 80,160,240,320` | With 17 minutes stored: 10/500/1,010 at 80 a second, 522/1,290/2,290 at 160, and 2,330/3,420/4,360 at 240. Its warm-up missed 2,378 | 3, 0 |

e48499f, the first full build, answered 1,220 of 2,000 queries a second, and loaded 2.1 million readings a second in bulk.

## Against 0.4.1

40900238 and 58390ee8 ran in this order on one machine, at 1.5 x. Twenty minutes were left, so the history was cut to ten minutes, about half of the workload's. No wait was over 3 s.

| seed | build | queries | acknowledgements | their p99 in the warm-up | cores | a search, µs | answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 910501 | 0.4.1 | 1.1/11.5/24 | 8.1/29/68 | 32 | 4.75 | 237 | 24, 0 |
| | 0.5.0 | 3.5/13.8/36 | 22/40/56 | 214 | 3.30 | 227 | 16, 0 |
| 910502 | 0.4.1 | 1.2/12.0/28 | 10/47/95 | 36 | 4.99 | 264 | 19, 0 |
| | 0.5.0 | 3.5/14.1/49 | 22/39/55 | 471 | 3.29 | 230 | 23, 0 |
| 910503 | 0.4.1 | 1.2/12.5/29 | 9.3/32/46 | 35 | 5.06 | 256 | 24, 0 |
| | 0.5.0 | not started: a deadline set beforehand was too near | | | | | |

Neither warm-up of 0.5.0 was held, and all three of 0.4.1 were. The cause of those slow acknowledgements was not sought.

Both held the timed load. 0.5.0 needs a third less CPU and about half the memory, but its typical query and write take longer.

| figure | 0.4.1, three runs | 0.5.0, two runs |
| --- | --- | --- |
| cores | 4.8, 5.0, 5.1 | 3.3, 3.3 |
| query p50 | 1.1, 1.2, 1.2 | 3.5, 3.5 |
| query p99 | 12, 12, 13 | 14, 14 |
| query p99.9 | 24, 28, 29 | 36, 49 |
| acknowledgement p50 | 8, 10, 9 | 22, 22 |
| acknowledgement p99 | 29, 47, 32 | 40, 39 |
| the same in the warm-up, straight after the bulk load | 32, 36, 35 | **214, 471** |
| bytes of memory for a reading | 47 | 25 |
| bytes of disk for a copy; with the intake buffer and logs | 18; 19 | 9.5; 16 |
| bulk load, million readings a second | 3.3, 3.7, 3.5 | 3.3, 3.3 |

```sh
# For 0.4.1, add --launcher OTHER/bin/gridfold; seeds up to 910503
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g \
  --seed 910501 --scale 1.5 --retention 21m --preload 8m --warm-up 20s --duration 20s --check 2
```
