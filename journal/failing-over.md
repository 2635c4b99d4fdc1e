# Failing over at the speed of the network

## The problem

A study of 0.4.1's ledger timed the slowest write at the surviving nodes in the simulation, with messages of up to 1 ms. It was 473 ms when the leader of three died, and 144 ms
when a stream's writer did, against a floor of about 20. `Network` never said that a connection had closed, so everything waited for a timer.

`sim.Outage` sends a write and a query every 4 ms. These are the medians over ten seeds of when each kind of message first followed the fault, in ms, before any change:

| a killed | batch leaves | pre-vote | vote | new leader appends | writers report | slowest write, median and worst |
| --- | --- | --- | --- | --- | --- | --- |
| leader | 132 | 326 | 327 | 468 | 472 | 478, 537 |
| writer | 121 | | | | | 137, 174 |

So 326 ms were the time-out and its next look, and **140 ms a split vote**: two voters stood in five seeds of ten. The writer's 137 were 56 ms until a probe, and the rest the silence that had to follow.
The new leader's first cut took only 4 ms. We had expected to shorten that step, and left it alone.

## What counts as a closed connection

| option | verdict |
| --- | --- |
| Report each close | Not built. A firewall that resets the leader's connections would reach all followers at once, and idle connections close by design |
| Dial again at once, and report if that fails | Chosen. It costs a round trip. Every later failed dial reports again, so a straggling message from the dead process hides it only briefly |

Only a connection that has lately brought a message is dialled again. Otherwise idle ones would be kept for ever, and a peer that greets and then hangs up would be dialled in a loop.
The report makes the peer silent, which every role already acts on. A follower lets MicroRaft's time-out pass at once, so the pre-vote protects a leader that most voters still hear.
A leader that has ended no longer doubles the time-out.

## Who stands

Now all voters miss the leader in the same millisecond, so splits would be the rule. The study proposed a fixed order. Staggered timers would have to guess a round trip and a sync, and the first
in the order often has the shorter log. `Succession` orders the claims instead, by log and then by name. The best answers a rival's ask with its own, which also mends the case in which it had asked too early.

| version, tried by `SuccessionTest` with logs of uneven length | three voters | five voters |
| --- | --- | --- |
| back the best claim seen so far; stand with a majority | no fault in 300 seeds | two candidates in 10 of 300: a lesser claim got its majority before the best was heard |
| stand only when all but the lost leader agree | none in 1,000 | over 30 ms in 13 of 1,000 |
| and voters greet each other when the group changes | none in 1,000 | none in 1,000 |

In the one of the 13 that we traced, two followers had never spoken, and `RaftFence` drops the first message while they exchange their starts.
The order holds for 100 ms only. A deaf voter with the best claim would otherwise block all elections. So five voters of which a second is dead need that much longer.

## Late batches

A batch's writer is probed after twice the last commit's time, which follows the beat of cuts. The study would have sent the batch again at that point. That doubles the load just when a cluster turns slow, so it goes only if the
probe stays unanswered, and out of the budget that queries' retries use. `FailoverTest` makes all messages and syncs ten or more times slower at once, and allows 5% of repeats.

## Results

The slowest write in the simulation, median and worst, over ten seeds before and eight after. Both have three voters and cuts 3 ms apart on three nodes; "after" is the first version of `Succession`.

| fault | 3 nodes, before | after | 9 nodes, before | after | the gain comes from |
| --- | --- | --- | --- | --- | --- |
| none | 8, 11 | | 31, 35 | | |
| leader killed | 478, 537 | 11, 16 | 499, 534 | 32, 39 | the report and the order |
| leader paused | 479, 503 | 329, 356 | 357, 548 | 368, 384 | the order alone |
| writer killed | 137, 174 | 10, 13 | 222, 234 | 28, 32 | the report alone |
| writer paused | 136, 160 | 52, 62 | 224, 239 | 121, 123 | the earlier second stream alone |

Real processes ran `gridfold bench --scale 0.05 --rows 200 --memory 2g --drill kill,pause --down-time 3s --timeline 250ms`, with all nodes and the load on three cores of a busy machine. These are observations, not a benchmark.

| ms | before, two runs | after, three runs |
| --- | --- | --- |
| from the logged close to the new leader | | 18 to 51, over six kills |
| slowest acknowledgement around a leader's kill, read from the timelines | 334, 356 | about 45 to 70 |
| the same over a whole kill step, the return included | 348, 373, 369; 334, 224, 356 | 406, 356, 422; 219, 192, 274; 175, 377, 214 |
| a paused leader | 350 to 385 | 340 to 356 |

The third row hardly shows the gain, and the first run, which had no timeline, looked like none at all. We guessed that the kernel frees a process's memory before it closes its sockets. But an idle node's closed 15 ms after the kill at 2g, and 26 ms at 13g.
The timelines put most of those worst times at the moment when clients go back to the cold node, in both builds. The 377 came three seconds after the kill, and that run also stalled for 360 ms with no fault; we did not find the cause.
The target at three times Kestrel's load has not been measured.

## A writer with a slow disk

The new timing made `SlowMachineTest` fail on its seed, with a p99 of 160 ms for a limit of 50. It failed on 2 of 30 seeds before, and on 3 after. A voter with a slow disk hears of cuts late, since its Raft loop waits for syncs.
Its stream was quick only while the other nodes' rounds happened to ask it, which made it fetch the cuts. Now a voter to which peers have lately brought nearly all cuts subscribes to them, as other nodes do. All 30 seeds pass.

## Tests that changed

- `ReplicationTest` times the election's time-out, so its leader now reboots, which closes no connection.
- Three tests failed on their own seeds, and on 1 to 3 of 12 seeds without this change. `FailingNodeTest` let a node's first start count towards its crash loop. `LargeClusterTest` needed an even layer, but drew it from about 150 points.
  `WriteCreditTest` could give a writer its credit back while a batch was at two writers. It still fails on 2 of 12 other seeds. In the one that we traced, the starved writer stored a batch that had already left, just after earlier ones were withdrawn. The repeat counts once.
- `NewLayersTest` took a rate over 6 s, though single seconds range from 46,000 to 150,000 rows, and got 79,566 for a limit of 80,000. Five seeds' mean was 99,000 before and 95,000 after. It now takes 12 s, and with half the streams fails on two seeds of three.
- `CollapsesTest.oneFaultGoesUnnoticed` is still expected to fail, but its mark no longer names the phase: its worst query, of 268 ms, now follows the kill and not a pause.
- `DeadReplicaTest` is unchanged, and caught a fault. A disconnected replica is now asked last, and turning to it used up the budget for retries. That is now free, as for a node that is down.
