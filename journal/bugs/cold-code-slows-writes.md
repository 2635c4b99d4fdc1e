# What the slowest writes and queries wait for

**Found by** [the drills of failing over](../failing-over.md), with stalls of 360 and 377 ms, and [the figures of 0.5.0](../figures-of-0.5.0.md), with slow acknowledgements after a bulk load. **They are not fixed.**

Three nodes of 8g had three or four cores each, of ten that included the load generator, and mostly two minutes of history. The host took up to two fifths of those cores. The load was 1 x unless noted, and answers were not checked.
Each thread's `schedstat` was read each second, and another process timed its own syncs on the same disk.

| trial | seen, in ms | what was waited for |
| --- | --- | --- |
| 1.5 x after a bulk load, with one query a second | acknowledgements: p99 45, worst 93 | nothing |
| the same, as 3,000 queries a second begin | acknowledgements up to 2,160 and 648 missed queries in two seconds; then p99 66, and 7 refused writes | the same as below, so the first queries are the trigger, and not the bulk load |
| the first queries, four runs | up to 2,640 to 3,150 in three; 1,850 missed in one. Nearly all over within six seconds | cores. The compilers took up to a core of each node, and the HTTP loops waited two to five times as long as they ran |
| a killed node returns | acknowledgements up to 200 to 470 at the others | probably its cores: it writes a stream from its registration on, while it compiles and catches up |
| the leader is killed; is paused | acknowledgements up to 200 to 330; 380 to 430 | the election |
| no fault, 25 s after the first queries | one second with 557, and acknowledgements of 606 | cores. Folding, sealing and compiling came together while the host took 30%, and the HTTP loops waited eight to ten times as long as they ran |
| a tenth of the feed up to 48 s late, and 2% sent again, evenly | queries up to 63, acknowledgements up to 144 | nothing. Bursts were not tried |
| `--drill storm` on three cores each | p99 216, worst 1,200, none failed; 42 of 96 million rows stored in 300 s | cores. A search took 1,030 µs in place of 150, and the HTTP loops waited one to three times as long as they ran |
| 3,000 queries at once, two runs | up to 676 and 397, none refused | not settled, since the generator was late in both |

No pause of the collector was over 150 ms. The outside sync took 135 ms at most. Several of its slow ones came while the disk, mounted with `discard`, trimmed 170 to 350 MB of deleted files. So neither explains 360 ms alone, and that stall with cores to spare did not show. Nothing was run above 1.5 x.

## An attempt

`PrefixChooser.rank` passed over a writer for which `Peers.isStarting` holds, as queries already do. These are three kills in one run each, on a quiet host.

| acknowledgements, ms | p99 | worst |
| --- | --- | --- |
| without | 105, 81, 91 | 200, 200, 210 |
| with | 46, 52, 87 | 156, 157, 145 |

The worst query was 113 ms with it, and 111 without. It is one line, and is the next thing to land. It is left out only because it changes where batches go after every restart, and the simulation's tests have not been run with it.

Warming the search code before any query comes [was tried, and deleted](made-up-searches-count-as-demand.md). The rest needs faster code or more cores.

**Tests.** `known-issues/cold-code-slows-writes.py`, of which only the control has run, and `bursts-are-slow.py`. `first-queries-are-slow.py` held three times of three [on its 20 cores](../the-last-checks-of-0.5.1.md#the-load-scripts), so its row is gone.
