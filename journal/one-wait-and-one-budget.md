# One wait, one write budget, and shares by backlog

## The problem

[At four times the load](four-times-the-load.md), live writes fell behind when queries began on cold code, with cores idle. `FeedPace` slowed any feed while queries waited, down to 1.5 times its usual rate,
and a bulk load faded that rate to nothing. The new scenario `cold-queries` shows it: 107 attempts to write failed, at p99 1,299 ms. With the new rules none did, at p99 55.
That this caused the real collapse is likely, but not proven. The rules were also [too many](the-overload-rules-counted.md).

**Queries still miss 200 ms in a flood of rows, and after one they fare worse than under the old rules.** Live writes were put first.

## Pacing

These are simulations with seed 1, and the old rules with seeds 1 and 2. Other changes came in between the rows, and a p99 moves by a third with any change of timing, so small differences mean nothing.

| option | million rows a second in the flood | queries' p99 in it, ms | the same amid its retries and a late feed |
| --- | --- | --- | --- |
| the old rules | 1.9 to 2.1 | 192 to 291 | 144 to 1,274; none refused |
| keep credit back while queries wait, above a third of the cores | 1.9 to 2.0 | 747 to 2,464 | 3,411; 7,019 refused |
| the same above a tenth or a fifth | 1.3 | 605 | |
| writers space their batches: a wait of 15 ms, above a tenth | 1.6 | 81 | |
| the same above a quarter | 1.5 | 307 | |
| only once the flow is overloaded | 1.4 to 1.6 | 3,400, as that took 6 s | 221 to 248 |
| a third, or a fifth less overdue builds once overloaded | 1.6 | 106 | 190 to 297 |
| the same with a wait of 30 ms | 1.7 | 186 | 137 to 186: **the only run that met every goal** |
| a fall in proportion to the wait, aiming at 10 ms (branch `overload-proportional`) | 1.6 | 216 | 133 to 316 |
| 30 ms, and a quarter for the fifth | 1.5 to 1.7 | 211 to 324 | 144 to 349 |
| and queries passed on by the measured wait | 1.7 | 206 | 298 to 305 |
| **kept:** builds do not count, it takes most replicas, and none that refuses queries | 1.8 | 420 | 1,807 to 2,388; 3,107 refused |

Stopping and starting failed because each start let several hundred thousand rows through at once. With waits of 10 or 20 ms, `WriteBudgetTest` stored 87 to 88% of the limit, for a goal of 90.

**The last row was chosen by a real run.** At four times the load, with the fifth less overdue builds, dear searches overloaded the nodes, and the feed was then held to 130,000 to 240,000 of its 1.6 million rows a second for 150 s.
It rose to 1.2 million when the queries stopped. Rows that are sent again cost about five times as much, so a share that covers an orderly feed does not cover one that is behind. The kept rule has not run at that size.
One trap is left: such a feed is still held to its quarter beside queries that wait over 30 ms and are never refused.

## Wrong guesses

- **Any one replica may slow the live feed.** One that caught up after a pause then made 696 attempts to write fail, and after a power loss writes failed for 29 s in place of 18. Both are back at the old figures.
- **Half of the cores is the writes' share.** Applying and folding take about half when nothing else is left, so that would never bind. Parsing, sending and collecting share threads with queries, and builds come in waves.
- **The measured wait can admit queries too.** At three times the capacity it reaches a second only after 1.5 s, with 3 s of work queued. So the shedder keeps its work in hand, and there are two signals and not one.
- **The flood's tail follows the feed's rate.** It was 316 ms with 4.7 of six cores in use. Single nodes wait for about a second at a time. The clients' balancer, which shuns a node after a write times out, is a suspect.

## What it costs

Without its memory of the usual rate, the shedder sees a flood later: at three times the capacity, answers are prompt after 1.6 s and not 1. Clients that each await their answer are no longer shed.

`two-floods` could not pass as it was written. Its clients still had about 40 million refused rows when the flood stopped, and storing those takes over 20 s at the limit. The ten seconds now begin once they are stored. The old rules were not run on that form.

`feed-outgrows-memory` waits for the disk, on half of the cores. It missed 6,300 to 8,200 queries with two early forms of these rules, and 7,500 to 9,300 before.

## Real processes

One node of 6g had two cores, and the generator one, on a busy machine. The builds were 12879983, and that with only these changes; the first new run lacks the table's last row.
**The generator was late in nearly every step, and the machine's load changed between runs, so these settle little.** The feed's flood stayed within the node's limit. No checked answer was wrong.

    bin/gridfold bench --nodes 1 --cores 8-9 --load-cores 10 --memory 6g --scale 0.2 --series 1 --saved 0 --preload 1m --warm-up 10s --duration 0 --check 1 \
      --capacity 2500 --feed-limit 3.5e5 --drill-time 8s --outage 30s --recovery-time 15s --drill query-flood,feed-flood,outage

| seeds 11, 12, 13 | old | new |
| --- | --- | --- |
| flood of queries: acknowledgements' p99, ms | 1,630; 2,070; 2,150 | 397; 69; 54 |
| its writes refused | 0; 12; 22 | none |
| flood of rows: queries' p99 | 594; 336; 128 | 307; 28; 71 |
| outage of 30 s: queries' p99 | 1,790; 408; 219 | **2,490; 2,290; 377** |

Where queries were refused, the median 429 took 0.9 to 2.2 s with either build. The commits were not compared one by one.

With the real throttles, `--drill backlog --drill-time 15s` left 784,000 rows unfolded. No query was missed, at p99 9 ms, but writes stalled for 1.5 s and 36 were refused. So a backlog of 12 million rows can no longer be staged.

## Counted

| admitting writes and queries, and sharing cores | before | after |
| --- | --- | --- |
| rules, model-labelled | 38 | 33 |
| named constants in the files that changed | 36 | 26 |

Rules 12, 16, 17, 22, 23, 49, 50 and 51 are gone. The pace, the shares by backlog and dropping the oldest query are new. The other rules were not switched off in turn. The gateway's credit, the fill steps and `admitFavoured` stay.

A fading mean of eight samples gives the newest a little under an eighth. That alone left writes in doubt on slow disks with four seeds of six, in place of one, so the mean time of a commit has 7.5.
