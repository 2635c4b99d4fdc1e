# Large clusters for 0.6.0

These runs follow [the earlier ones](thirty-machines-at-24-times.md), on the code of the release.

## Questions for separate machines, written before the runs

One machine carries a sixth of the first load, has memory for a tenth of the small nodes, and has no network whose cost could be seen.

| question | smallest cluster |
| --- | --- |
| With the savings back, cheaper searches and [moves that count their cost](what-a-move-costs.md), do 30 machines hold 24 x for ten minutes, with ten stored, through a lost machine and a restart? | 30 servers of four cores, and 48 cores of load |
| If not, which multiple passes both faults with none refused? | the same, and 36 cores of load |
| Do 1,000 small nodes take 3 x at once when warm, go on storing under a feed of 6 x, and recover from it? Does 0.5.1 do better, on the same machines and with the same client? | 25 of eight cores, and 24 cores of load |
| Do cheaper searches end the crowd's refusals, at 12 x with ten minutes stored? | 18 servers of four cores, and 24 cores of load |

The second question took two more runs, of which one had 27 servers.

## The runs

**All three goals are missed.** The build was 9974b6bf with the changes of [seeds that flipped](seeds-that-flipped.md) but for the turns of late rows, with [moves that count their cost](what-a-move-costs.md), and with a draft of d9cac8fb. Every figure is from a single run, and times are in ms.

**The hosts were busy.** They took 0.4 to 0.7 of the mean machine's four cores, where they had taken 0.1, and up to 2.6 of the worst. The runs went on side by side, on 644 cores, which may have been part of that. So their times cannot be compared with the earlier ones.

    gridfold bench --url ... --scale X --preload 0 --self-warm-up 7s --warm-up 600s --duration 0 --retention 21m --drill outside --recovery-time 600s --part I/N --meet ...

| machines, load | without a fault | through a lost machine, and then a restart | answers |
| --- | --- | --- | --- |
| 30 at 24 x, warm | p99 280 to 800 in the first 50 s, while some replicas fell up to 30 s behind. By 70 s the feed was behind too, and the run was ended | | not checked |
| 30 at 18 x, cold | p99 101 to 676, but for two minutes in which 27,000 and 32,000 queries were refused. 13,000 were in the first. **In the ninth the feed sank** to between a seventh and a half, and the run was ended two minutes later | | not checked |
| 27 at 16 x, cold. These were the same without their three slowest, and with `--connections 32` | no query refused. p99 by minute: 598, 473, 322, 197, 315, 209, 186, 200, 235, 158. 1,904 attempts to write failed | seven minutes, with nothing refused: p99 135, 169, 215, 232, 786, 1,450, 852. The restart took 94 s, and ended in the fifth | 248 exact, 8 within bounds |
| 30 at 12 x, cold | no query refused, p99 103 to 309. 613 attempts to write failed | ten minutes, with nothing refused: p99 305, 232, 134, 166, 188, 311, 192, 270, 285, 277. The restart took 39 s | 188 exact, 4 within bounds |

In the last two, 15 and 12 queries got no reply in the drill's last minute. They had probably gone to the lost machine, to which `bench` sends again when the drill ends. The load generator was late in the one at 16 x.

## The limit

| a mean machine's four cores | 12 x on 30, with the faults | 16 x on 27 | 18 x on 30 | 24 x on 30, in its first minute |
| --- | --- | --- | --- | --- |
| the node | 1.24 | 1.43 | 1.46 | 1.80 |
| the host | 0.71 | 0.45 | 0.36 | 0.54 |
| idle | 1.40 | 1.30 | 1.31 | 0.73 |
| the rest, mostly the tunnel | 0.65 | 0.82 | 0.87 | 0.93 |
| a node's messages a second | 2,400 | 2,700 | 2,900 | 3,200 |

The [roofline](thirty-machines-at-24-times.md#where-the-time-goes) of a node at 24 x is 0.2 cores, so it runs at nine times that before its windows have filled. With them full it took 2.2, which with the tunnel leaves a quiet machine under one idle core.
**The limit is the slowest machines, and not the mean.** One that keeps 1.5 cores has no room for 18 x. One such is passed over. When the feed sank, three were 22 to 57 s behind. Probably some tiles had no quick majority, and the writers' backlog for late tiles was used up.

Once sunk, the feed stayed so though every tile was level again and the mean machine had 0.8 cores idle. One load machine of nine then got 4,500 refusals a second, each for a body of 70 KB.
Two nodes' socket threads went from 0.24 to about 0.42 cores. So the mended load of delayed rows was not enough, [probably for the price of disorder](a-feed-that-sank.md#on-30-machines-again).
The run with 32 connections to a node did not sink, but it never had such a stall either. **That a bounded client recovers is still not shown.**

## The crowd

Eighteen machines took 12 x cold, with 22,000 queries refused in the first minute and none in the next nine, at a p99 of 157 to 237. With ten minutes stored, the crowd came.

| minute of the crowd | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| queries refused | 37% | 30% | 23% | 36% |
| attempts to write that failed | 67 | 164 | 112,000 | 479,000 |

Of the answers, 335 were exact and 46 within bounds. It is as in [the last run](thirty-machines-at-24-times.md#the-crowd): four nodes searched at their limit while the others had about a core idle, and readers copied at 18 to 29 MB a second. The feed fell behind in the third minute, and caught up once the queries had stopped.
The simulation shows the refusals with only 20 s of history, if its machines are three quarters busy before: seven at 10 x refuse 37% of the queries, and five at 7 x none.

## A thousand small nodes

They have 512m, 40 to a machine of eight cores, of which the hosts took 1.5 to 2, and up to 4.4. Six load machines had two connections for writes to each node. The two releases ran alternately. Rates are six times one load machine's.

| load | this release | 0.5.1 |
| --- | --- | --- |
| a minute of 1 x, and then a new dataset straight into 3 x | It stored about a million rows a second for four minutes, with **no queries:** `bench` begins those only once its preload is acknowledged | The queries began. It stored 320,000 to 700,000 rows a second, and 25 to 62% of them were good |
| cold into 1 x | level within a minute: p99 220, and 98% good | **The feed sank** to between a fifth and a third. In the run above it had held |
| then straight into 3 x | **Collapse:** after 20 s almost no query was good, and for 30 s almost no row was stored | 64 to 85% of the queries were good, but only 40,000 to 220,000 rows a second were stored |
| then a feed of 6 x, and 3 x again | 20,000 to 450,000 rows a second. Under 8% good until the last 10 s | ended |
| then 1 x for 100 s | 290,000 to 790,000 rows a second, and 46 to 73% good. The backlog stayed | |

None reached its check, since no backlog went. **Neither release carries 3 x on these hosts, so the runs neither show a regression nor rule one out.** At its worst this release stored less than 0.5.1, and answered fewer queries.

Its tiles went from 12 to 22 in just the seconds in which it collapsed, so new holders met the flood with cold code. That is a likely cause, and was not tested. Clients also send nearly all queries to the hundred or so nodes that hold tiles, while each of the others spends 0.07 cores, or 63 in all.
A sample of two nodes on each machine had a third of its time in the main loop, a third on clients' sockets, and 8% in searches. So my earlier guess, that searches take the feed's cores, does not explain this run.

## What went wrong in the runs

- A second cluster on the same folders needs `bootstrap --replace`, which the script lacked. That cost two minutes.
- The first run of small nodes has no timeline, since `bench` prints none until its preload has ended.
- The simulated flood on twelve small nodes shows their failing queries, but the rows that they store fell by a third in one build and not in the next.
- The simulation has no fair test of a lost machine near the limit. Seven machines at 11 x refuse writes once one is lost, but six do not have the cores for that load.
