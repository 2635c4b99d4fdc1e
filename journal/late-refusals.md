# Late refusals on a starved machine

## The problem

On two cores, `ChaosIT` failed at 018af94: a node that was cut off refused correctly, but later than
the check's 5.5 s. In its first 22 s, three cold nodes and the tester used 42.7 of the 44
core-seconds, 18 of them in the JIT compilers. A request's deadline starts when the main loop takes
it, so its waits for the HTTP thread and the loop, on the way in and out, come on top.

## Options

Each run is `ChaosIT`'s command on two cores of a busy machine. All answers were exact in all of them.

| option | late refusals in each run | verdict |
| --- | --- | --- |
| a deadline of 4.5 s (018af94) | 3 of 157; 2 of 151 | failed |
| compiler threads at the lowest priority | 83 of 146 | far worse |
| only the quick compiler (`-XX:TieredStopAtLevel=1`) | 0 of 144; 0 of 152 | a third less CPU, but on a node of 512 MiB queries went from 3 to 6.3 ms at the median and from 14 to 47 ms at p99 |
| a deadline of 3.5 s (9d207ce) | none in two runs | chosen |
| the same, in runs that got only 30 of the 44 core-seconds | 117 of 167; 109 of 158; 131 of 147 | failed, with 503s after up to 10.7 s; one run also broke `writes-go-on` once |

The shorter deadline adds a second of room, and does not bound the delay. A node with too little CPU
still refuses late, as [the guarantees](../docs/guarantees.md) say.

## A deadline in the front end

The same command ran on two cores of slow virtual machines, two runs to a machine. `chaos` had meanwhile got a crowd
and a tenth of the tile threshold, which make many more tiles.

| nodes | runs that failed under 0.2.0's `chaos` | under the new one |
| --- | --- | --- |
| 0.2.0 | 2 of 12 | 4 of 12 |
| a few commits before 0.3.0 | 1 of 12 | 5 of 14 |
| and the HTTP thread refuses at 3.8 s if the main loop has not | 6 of 22 | 14 of 42 |

No answer was wrong in any. The timer changed nothing, so the time is not lost in the main loop's queue alone, and it
was dropped.

## A few queries after a stall

Twice, cold nodes at a light load gave 429 to a handful of queries: 8 in a `chaos` run on a crowded machine, and 2 in
`ChaosIT` on two cores. The first was put down to too little CPU, which was true and no reason to refuse. They came after
1.7 to 2.5 s of their 3.5, because any query that had waited 600 ms for a core was turned away. A queue of up to 64 may now
wait 2.5 s (`QueryQueueTest`). Real overload makes far longer queues, and was shed as before,
until [bursts of queries](bursts-of-queries.md) changed that.

Busy loops on `ChaosIT`'s two cores did not bring that failure back, so the fix rests on the records and the unit test.

| busy loops | runs that failed, before | after |
| --- | --- | --- |
| 4 | 0 of 8 | not run |
| 10, which left the run about 0.8 of a core | 1 of 8 | 3 of 8 |

Two of those four broke `writes-go-on`, and two refused late. No answer was wrong. The compilers take two fifths of a
cold node's CPU, and the tester a third of all.

All tests then passed on two cores at f3fadab. At d626e22 `ChaosIT` failed on six cores that other clusters and
simulations were using: no write was acknowledged for 13 s.
