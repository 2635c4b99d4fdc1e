# Ready means warm

## The problem

[Cold code starts every collapse](the-lane-and-the-gate.md#the-problem). With the lane and the gate, a sudden 15,000 queries a second still had only 1,200 to 7,000 good in their first 10 s.
There were three warm-ups, and none ran at a first start or with nobody querying. The rehearsal of peers' searches had a pass mark that a warm node could hardly reach at 3 x, and covered no HTTP, no writes and no messages.

Figures from a **busy** machine are single runs of a lone node on four cores. That machine's speed varied by a third, and its generator, on two cores, was late at each start. CPU seconds are the steadier figure.

## The roofline

The whole path is about 4,500 methods, and the profile is flat: the dearest takes 1% of C2's time. A fifth to a quarter of that time goes to code that is later thrown away.

| CPU seconds, on the busy machine | usual inlining | less |
| --- | --- | --- |
| C2 | 60 and more | 21 to 33 |
| C1 | 8 | 5 to 7 |
| running the slow code often enough to have it compiled | | about 30 |

So four cores need 15 s with nothing else to do, and a quiet machine took 11 to 15. A node that returns at 3 x must also replay what it has missed and apply the feed, on the same cores.
For it, 25 s is about the floor (reasoned), and no choice of made-up traffic lowers that. Only compiled code in the start cache would, which JDK 25 does not keep.

## The design

Each large node runs a **stand-in**: four real nodes in its own process, on real sockets and files, with small sizes and no syncs. It ends once the compilers have gone quiet.

| option | verdict |
| --- | --- |
| made-up searches of the real replicas | Tried in 0.5.0. [They count as demand](getting-into-four-times-the-load.md#made-up-searches-count-as-demand), need data, and warm no HTTP and no writes |
| peers' searches, and a listener with nothing behind it | 0.5.1's. Deleted, with its messages |
| a lone stand-in, before the node joins | [Tried in 0.4.0](one-warm-up.md), and given only 5 s, since it held the node back. It had no transport |
| **a cluster, beside the real node and at a low priority** | Chosen. The node is a gateway meanwhile, and catches up first. The run for the start cache is now the same code |

The fourth node makes some tiles remote, and the hot pools are so small that files are searched too. With TLS the stand-ins show the node's own certificate, so their ports let in no stranger.
The rehearsal also had slabs loaded. A replica now counts its last 20 minutes as asked for when it is opened. That was not timed.

The sudden start, on three nodes of four cores:

    bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-31 --memory 13g --check 1 --warm-up 0 --query-connections 3000 \
      --sides 3 --preload 5s --scale 4 --phases 2s:0,5s:15000,5s:15000,5s:15000,8s:15000

On a quiet EPYC, with under a minute stored, 99% and 97% of the first 10 s were good, and the load was held from the fifth second; [a third run](#the-compilers-priority) left no result. The feed was whole, and no checked answer was wrong.
Earlier builds had 8 to 47% [with much the same command](the-lane-and-the-gate.md#figures), on another day. **No run alternated with an earlier release.**

An empty cluster (`--scale 3 --preload 0 --phases 10s,5s,10s`) missed its target in all six runs. Five refused writes, one of those queries too, and from 15 s on the queries' p99 was 52 to 57 ms.
That was before [the heap was touched](#fresh-memory) and before a heavy feed began on many tiles, and it has not been run since.

## What each change gains by itself

### Less inlining

Three lone nodes shared the same five cores at the same time, each with 160,000 rows and 1,500 queries a second. So the machine's noise hit all alike, which [earlier pairs](one-warm-up.md#less-inlining) had lacked.

| `InlineSmallCode`, `FreqInlineSize`, `MaxInlineLevel` | C2 in 150 s, CPU s | all other threads in the last 35 s | of that, searching |
| --- | --- | --- | --- |
| 2,500, 325, 15: Java's own | 63 | 29.4 | 6.3 |
| **1,000, 120, 15** | 33 | 30.0 | 6.5 |
| 500, 60, 6 | 25 | 34.0 | 8.4 |

The middle row halves the compiling for 2% of the CPU. That is one run at a moderate load; the peak was not compared. With Java's own, the stand-in was not warm after 40 s.

### The compiler's priority

0.5.1 put C2 behind the queries once a node was warm. But real traffic throws some compiled code away, and that stayed slow just when the cores were full.
Three nodes on a quiet EPYC had the command above, alternately, on e91c52f8:

| C2 after the warm-up | good of 15,000 in the first 5 s | p99 from 5 to 10 s, ms | held from second |
| --- | --- | --- | --- |
| at nice 10 | 86%; 36%; 68% | 28; 179; 69 | 5; not by 23; 10 |
| **left alone** | no result within 85 s; 99%; 94% | 38; 40 | 5; 5 |

The run with no result was cut off by its time limit, which the others nearly reached too, and left no output. The lowering is deleted.

### Fresh memory

Warm code still refused 1,000 to 4,200 writes in the first 10 s of an empty cluster at 3 x, in five of six quiet runs. My guess was the code that real rows throw away, and one run with the JVM's traps off seemed to agree.
But a profile showed the folding threads outside Java for half their time, and the collector taking 1.3 CPU seconds. Both were touching the heap for the first time, which this virtual machine does at about 250 MB a second.

| an empty lone node of 8g, busy machine, 600,000 rows and 1,000 queries a second | good in the first second | acknowledgements' p99 then, ms | ready after, s |
| --- | --- | --- | --- |
| untouched | 3%; 0% | 1,330; 6,490 | 28; 30 |
| `-XX:+AlwaysPreTouch`, whose node first logged about 14 s after its launch | 80% | 1,140 | 34 |
| **touched beside the stand-in** | 100% | 214 | 35 |

Those times to be ready include 7 s of the generator's own start. The hot pool and the page cache are still touched as they fill, at the feed's pace.

### The start cache's profiles

JDK 25 keeps none beside an incubator module. That can be got round: the JDK's internal `Modules.loadModule` adds the Vector API after the start, and C2 still knows its intrinsics.
The training must then use scalar kernels, or making the cache fails. The cache had 9,635 linked classes and 18,097 profiles.

| busy machine | warm after, s | C2, CPU s | vector kernels from second |
| --- | --- | --- | --- |
| no cache | 21 | 30 | 3 |
| with profiles | 19 | 29 | 15 |
| and `-XX:+AOTCompileEagerly` | 30 | 32 | not noted |

Profiles spare the gathering, not the compiling, which is the bound. A tenth is not worth an internal call, and a first start has no cache. The patch is in [experiments/warm-up](../experiments/warm-up/README.md).

### The rest, on the busy machine

| change | result | kept |
| --- | --- | --- |
| the stand-in with less inlining, against 08a80a8b, at a sudden 5,000 queries a second | from 5 to 10 s, 100% good against 62%; C2 took 0.05 cores then, against 1.2 | yes |
| 88 made-up clients in place of 24, with smaller writes | twice the requests in the same 14 s, since more share a round or a cut | yes |
| a second made-up fleet, with short ids, negative numbers and five decimals | a real fleet with three decimals hit traps in 114 of our methods in place of 176 | yes |
| a third C2 thread | warm after 20 s against 14, on a machine that C1's time showed an eighth slower. The cores are full anyway | no |
| that, with C2's thresholds at a third | 33 s and 45 CPU s of C2, against 26 and 33. More is compiled, and little of it matters | no |
| that thread, and profiling even while C2's queue is long (`Tier3DelayOn`) | 19 s against 20 | no |
| that thread, and three stand-ins | 20 s, as with four | no |

## Wrong guesses

- **Tiny sizes make a tiny heap.** The first stand-in held 190 MB, which a node of 1g cannot spare. Most was heads, which follow the feed's rate and no setting. A slower feed brought it to 60 to 100 MB.
- **Made-up boxes would leave the searches to be compiled again.** When real queries began, about ten methods of the search were thrown away. It is the write path that differs: millions of sensors collide in hash tables where ten thousand do not.
- **Loading slabs early is harmless.** It found damage before the scrubber did, and so broke three tests. It is now part of the warm-up, which also spares small nodes the work.

## What it costs, and what is left

- A large node is ready 11 to 25 s later at its first start, for about 60 CPU seconds. `demo` does without, and so does `local` with under two cores for each node.
- The stand-in's heap is in no share of the account. A node of 1g lived through a return under more of a feed than its peers could store, in one run.
- Ending the stand-in throws away the event loops' compiled code, since they take their branches for shutting down. They are compiled again under the first real load.
- A node whose cores are full starves its stand-in, and is ready only after the 40 s.
- **Small nodes do not warm up.** A thousand stand-ins on 200 cores would take minutes. New tiles still meet cold code there.
- Tags, sensors, percentiles and heat maps are absent from the made-up traffic or rare in it, so they start cold.
