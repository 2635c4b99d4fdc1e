# The order of admission

**Problem.** After a stall of 45 s, three nodes could store under a third of their limit for good, at a load of 55%, though all 400 senders kept their order and obeyed `Retry-After`.
The front followed the quickest sender. One that was 5 s behind it became delayed, got what the others left, and fell further behind. One run stored 3.3 million rows a second until its senders were 6 s apart. Twenty seconds later they were 48 s apart, at 1.0.
Rows so far out of order miss their bins, and cost about 2,040 ns each for 770.

**Decision.** While a flow is overloaded, each gateway takes its writes oldest first, within a band. [The rules](../docs/contributing/load.md#the-order-of-admission) are in `Turns`.

## The prototype, and what was changed

A study found that no single cost explains the sinking. From senders in step and 90 s behind, taking the oldest live writes first stored 1.86 million rows a second with 1% side rows, against 0.55 with 86% on a busier host.

| the prototype | now | why |
| --- | --- | --- |
| ordered a flow once a write had waited 250 ms | once its writer says that it is overloaded | An election makes writes wait too. Without an overload nothing is noted, so the usual path pays two look-ups in an empty map |
| refused every write far ahead of the rear | passes one that is nearer to the present than to the rear | A sender with no backlog would have been refused until the whole backlog had gone |
| took delayed writes newest first | oldest first | Being behind must not lower a rank. The drill below showed no difference |
| had a band of 4 s | what the rear covers in 2 s, and 4 s at least | See the next table |
| stopped at a request's first write without a turn | notes all of them | Otherwise the later ones would not hold their flows' rears |

`OrderedSendersTest` has 100 senders at half of the limit, 45 s behind, and one queue of a light feed with 600 open writes, 280 s behind.

| band | widest spread of the senders, seeds 1 to 3 | the light feed after 17 s |
| --- | --- | --- |
| no order | 53, 52 and 54 s | level |
| 4 s | under 12 s | **85 s behind** |
| what the rear covers in 3 s | 13, 15 and 16 s | level |
| **in 2 s** | 11, 9 and 8 s, and mostly 3 to 5 | level |

The fixed band was landed first, and was a bug. A light feed catches up at 20 times the clock, so its open writes span 12 s, and the newest were refused. No earlier test saw that.
The senders part most at the end, when the leaders are nearer to the present than to the rear, and leave.
A first exemption, for any write within 5 s of the clock, would not have covered a sender that gathers half a minute of readings.

## On real nodes

`feed-sinks-after-a-stall.py`, with three nodes of two cores. **Each figure is a single run,** on a shared machine of 32 cores. Rates are million rows a second. Counts and sums were exact in all.

| build | load average | limit in order | offered | afterwards | spread |
| --- | --- | --- | --- | --- | --- |
| 0.6.0, in the study | | 2.1 to 3.6 | 2.5; 1.8; 1.8 | 1.01; 0.98; 2.26 | 100, 72 and 14 s |
| band of 4 s | 55 to 90 | 2.37 | 1.66 | held: 2.13, and 18 s behind after 90 s | 4 to 9 s |
| the same, watched for 200 s | 85 to 117 | 2.09 | 1.46 | **not held:** 1.7 to 1.9 at first, then 1.41, and 28 s behind | about 3 to 6 s |
| today's | 43 to 110 | 2.33 | 1.28 | held: 1.94, and 4 s behind after 90 s | 3 to 7 s |

In the run that did not hold the senders stayed in step. Other work ran on its cores and grew meanwhile, which may be the cause, but that was not shown.
Whether the limit in order has changed on real nodes was not measured by alternate runs. It varies by more than a third on this machine.

## A wrong guess: this gives no margin after a flood

`CollapsesTest.aLateFeedAfterAFloodCostsNoQuery` allows the queries a p99 of 200 ms in each of two phases. An unrelated change of timing had made it fail, and with the prototype seeds 1 to 3 passed.
That was taken for margin, and was mostly chance. The drill's client queues its writes at its connections, so they come nearly in order: in two seeds of three, the flood's figures were the same to the last digit with and without turns.

`gridfold sim --drill load --trials outage-after-a-flood/triggered` gave these, as least, median and most:

| build | seeds | first phase, ms | second | seeds that missed |
| --- | --- | --- | --- | --- |
| no order | 1 to 3 | 134, 257, 283 | 24, 55, 925 | 2 |
| no order, cells for side tails at once (a 16th of a tail) | 1 to 3 | 151, 168, 256 | 26, 38, 79 | 1 |
| the prototype's admission | 1 to 3 | 93, 137, 138 | 17, 56, 90 | 0 |
| only in overload, with no turns for delayed writes | 1 to 3 | 93, 128, 131 | 18, 60, 742 | 1 |
| only in overload; punctual writes pass, and leave the front | 1 to 3 | 93, 137, 141 | 18, 52, 83 | 0 |
| the same, but they move the front | 1 to 3 | 93, 137, 201 | 18, 52, 1,073 | 1 |
| the same, with delayed writes oldest first | 1 to 3 | 94, 132, 156 | 22, 42, 1,096 | 1 |
| today's rules with a band of 4 s | 1 to 6 | 95, 136, 206 | 21, 86, 1,316 | 3 |
| that, and two thirds of the floor for delayed writes | 1 to 6 | 93, 192, 213 | 21, 46, 917 | 2 |
| that, and a quarter of the cores for building | 1 to 6 | 89, 177, 188 | 26, 410, 756 | 3 |
| that, and cells for side tails at once | 1 to 6 | 121, 166, 264 | **25, 39, 65** | 2 |
| that, and a floor for late writes, whatever the queries do | 1 to 3 | 126, 140, 146 | 46, 79, 359 | 1 |
| **today's,** with [the floor as it is](bugs/late-feed-never-catches-up.md) | 1 to 3 | 126, 141, 145 | 21, 402, 796 | 2 |
| that, and [one row in 20 out of turn](bugs/small-sender-waits-for-a-backlog.md) | 1 to 3 | 125, 132, 150 | 25, 63, 168 | 0 |

So the test's seed passes, and another change of timing can turn it again. Traces of each half second show two causes, and the order of admission is neither:

- **First phase.** One node of the three has 0.7 to 1.1 of the unfolded rows at which it lags, and a load of searches of 3 to 7. Live writes pass it over, since the other two have room, and its queries wait up to 400 ms.
- **Second phase.** The writes are at their floor, so a load of searches of 4 to 8 slows them no further. But they are side rows, whose cost falls on the searches, and the floor counts only applying and folding. Searches of side parts took twice the cores in the seeds that missed. Cells at once removed this in all nine runs.

Real margin needs cheaper side rows, and queries that leave a busy node sooner.

The first version also swept for 3 s after an overload on an idle gateway. That refused nothing, but moved the simulation's events, and seed 2 of `smallNodesTakeNewTilesUnnoticed` then had 1,025 queries fail, half a minute later.
Turns now end when a gateway is idle, and the seed passes. The weakness that it met is still there, and was not traced. Seed 1 has since met it too, with and without turns.

### With cheaper side rows

They removed the second phase's misses and left the first's, and the test's seed then failed, at 241 ms.
The later builds' runs [did not replay](bugs/simulation-does-not-replay.md), so each is a fresh draw.

| build | runs | first phase, ms | those that missed it | second | those that missed it |
| --- | --- | --- | --- | --- | --- |
| 8a6c7791, before them | 6 | 125, 133, 264 | 1 | 25, 310, 504 | 3 |
| about 749214ab | 3 | 152, 153, 480 | 1 | 28, 44, 53 | 0 |
| bb057072 | 3 | 86, 150, 208 | 1 | 27, 42, 44 | 0 |
| the same | 6 | 133, 183, 237 | 1 | 16, 42, 169 | 0 |
| that, and queries leave a line of 12 ms, for 30 | 6 | 111, 174, 221 | 2 | 24, 57, 143 | 0 |

So leaving sooner does not cure it. The test is now expected to fail, and needs ten seeds to pass. A second test holds its seed to every other goal, and this p99 to half a second.
An independent check agreed that the bug was open already, and that the old pass was chance. It noted that so few runs **neither show nor exclude a small regression in the first phase,** and that a change of timing can still turn either test. The script on real nodes has not been run again.

Not tried: an overloaded live flow that goes by the busiest of three replicas. That would let one slow node set the feed's pace.

## The end of a backlog, and the share out of turn

`OrderedSendersTest` allows a spread of 12 s, and 4 seeds of 14 passed that, with 12.9 to 17.1. A trace of each second showed that all of it came in the last ten.
A leader is 4 s ahead of the rear, and a few more if it has passed out of turn. So once the rear was about 10 s behind, leaders were nearer to the present than to it. They left, moved the front, and made the rest delayed, whose rear then stood still for up to 7 s.
A write now leaves the backlog only if it is nearer to the present than to the leaders. The 14 seeds have 8.6 to 10.4 s, all of it in the first seconds, before there is an order. The test has gained seed 4, which had 13.6.

The share out of turn had no cap, so a long backlog saved up millions of rows for its leaders. It is now capped at the rows that the gateway has in hand. A cap taken after finished writes were removed fell to 0 between two waves, which a test showed.

One earlier pair of runs had stored 85,000 rows a second against 0.6.0's 130,000, from 300 senders that began spread over 200 s. That was run again, with the two builds side by side:

| one node | 0.6.0, in rows a second | now |
| --- | --- | --- |
| two cores and `4g`, warmed up, offered 1.2 million: the mean of 55 s; of the last 30 | 880,000; 1,120,000 | 1,160,000; 1,350,000 |
| the oldest sender after those 55 s, from 200 s behind | 217 s | 185 s |
| one cold core and `2g`, offered 400,000, two pairs: the mean of one sample in each 10 s | 161,000 and 219,000 | 93,000 and 159,000 |

So a warm node gains. On the cold core neither build answered queries in time, and single samples went from 20,000 to 340,000, but 0.6.0 led in both pairs, as it had before.
The likely cause is that it goes on serving the quickest senders, whose rows are cheap, while its oldest ones get nothing: they were 229 and 239 s behind, against 202 and 223 now. That was not traced further.

## What is left

- Clients that scramble their order, such as `gridfold bench`, gain nothing from the order. [Cheaper late rows](a-backlogs-rows.md#feeds-that-fall-behind) let them recover slowly.
- A sender whose rows are always some seconds old waits while the rear is between a band older and twice as old.
- One sender with no backlog makes the others' backlog delayed, as before. That is ordered too, but gives way to queries sooner. This was not run on real nodes.
- Each gateway has its own rear, so senders that each keep to one node can drift apart.
