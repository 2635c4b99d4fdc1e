# Starting warm

## The problem

In a study of 0.4.1, 40 small nodes on eight cores refused up to 32,000 writes after a cold start. Their compilers took 42% of the CPU, and only 4% ran C2's code.
With [scalar kernels](scalar-and-vector-kernels.md), C1 only, an ahead-of-time cache and eight working nodes, they refused none. Large nodes failed requests for 26 s after a power loss, and the study expected 11 to 15.

All runs below were on four cores, **which the load generator shared**, of a machine with a load average of 30 to 150 on 32. The generator called itself late in most. No checked answer was wrong.
Nothing was run at the targets' sizes, or with a cold page cache.

## Small nodes

    bin/gridfold bench --nodes 20 --memory 512m --cores 0-3 --scale 0.05 --preload 300ms --warm-up 0s --settle 0s --duration 30s --seed 5

| one figure a run | CPU s to start a node | writes refused | queries missed | last p99 over 200 ms, s | CPU s in 30 s of load |
| --- | --- | --- | --- | --- | --- |
| before (9172b80b) | 5.9; 5.1; 5.6 | 3,769; 355; 3,929 | 71; 0; 0 | 43; 14; 38 | 108; 106; 109 |
| **what ships** | 2.0; 1.5; 1.2; 1.8; 1.7 | 10; 0; 0; 23; 0 | 0 | 6; 4; 2; 4; 4 | 64; 55; 44; 64; 60 |
| without the cache, next to the first and third | 2.4; 2.0 | 17; 0 | 0 | 4; 4 | 64; 49 |
| with all 20 nodes working, next to the first | 1.9 | 41 | 0 | 6 | 75 |

So C1 with scalar kernels is nearly the whole gain. The cache saves 0.4 to 0.8 CPU seconds a node, and sparing nodes 15% of the CPU, in one pair.
**A few writes still get 429.** The known issue was closed after three clean runs, and opened again by the next one.

**The price is dearer searches.** Three nodes of 512m at 500 queries a second took 869 µs for a search, and 603 with the new store, where they had taken 327. Half a minute after their start they still used fewer cores: 1.6 and 1.2, for 2.05.
The study found 3.8 times the search and 1.7 times the cores, once all is compiled.

### Which nodes work

Each node registers the cores that it may run on, and its memory. A heartbeat would not do: a new leader opens streams before it has heard any.
Of the nodes that share a list of cores, the first in the map work, with voters and slow nodes last. The study's eight workers had a fifth of the heap, so one more works for each 100 rows a second that the others lack a MiB for, and history goes to all.
That rate is the manual's rule for `--memory`, and was not tuned.

## The start cache

| a lone node's restart, three runs each | port open, s | first answer, s | CPU s |
| --- | --- | --- | --- |
| 512m, with no cache | 0.9 to 1.1 | 1.6 to 1.9 | 2.2 to 2.6 |
| with it (two runs) | 0.5 to 0.6 | 1.1 to 1.2 | 1.4 to 1.6 |
| with it, but not its profiles | 0.6 to 0.7 | 1.2 | 1.4 to 1.5 |
| 4g, with no cache | 1.5 to 1.7 | 2.2 to 2.4 | 7.4 to 7.8 |
| with it | 1.3 to 1.4 | 2.1 to 2.3 | 6.8 to 7.6 |
| with it, and the heap touched first | 1.7 to 1.8 | 2.4 to 2.5 | 7.8 to 8.2 |

The profiles were expected to matter, and at the start they do not. Making a cache takes 25 s on four cores, and 40 to 70 CPU seconds.

| question | choice | why |
| --- | --- | --- |
| What is watched? | three nodes in one process, with TLS | A lone node loads no transport. `local` with `bench`, as in the study, needs six JVMs, and ports without tokens |
| Who starts it? | the node, after a minute | The launcher would add the work to the very start that it should speed up, and leave it behind every short test |
| When is it stale? | by checksums of the jars and of itself, in its name | A cache holds code, so sizes and times are too weak. The processor's flags count too, for shared home folders |
| In a container? | only with 1 GiB beyond `--memory` | The kernel might otherwise kill the node |

## Large nodes

One node of 6g at 0.5 x and 400 queries a second stood in for one machine of three. It was killed, and started 3 s later. The last column shows how slow the machine was just then.

| one figure a restart | queries fail for, s | writes, s | the launch's CPU s |
| --- | --- | --- | --- |
| before, with 5 s of stand-in | 18 | 17 | |
| no stand-in, the cache, and vectors from the start | 13; 15; 3.9 | 8.7; 12; 5.7 | 0.73; 0.79; 0.49 |
| **scalar kernels first** | 14; 14; 17 | 12; 11; 11 | 0.85; 0.89; 0.81 |
| that, with no bound on early queries | 17 | 12 | 0.89 |
| that, with no cache | 15 | 13 | |
| that, with C2 at nice 5 from the launch; at 19 | 19; 15 | 11; 6.9 | 0.89; 0.86 |
| that, with C2 at nice 5 after the trial; at 19 | 14; 9.3 | 12; 8.8 | 0.79; 0.69 |
| that, with less inlining | 9.4; 11; 5.0 | 11; 10; 5.8 | 0.75; 0.68; 0.56 |
| **with the new store, which checkpoints busy tiles every 8 to 15 s** | 13; 11 | 14; 13 | 0.93; 0.93 |
| that, with the heap touched first | 12; 12 | 14; 12 | 0.98; 0.91 |

- **C2 keeps its priority until the rehearsal is passed.** The study's idle priority needs idle cores. Where there were none, at 0.6 x and 1,200 queries a second, nice 10 made queries fail for 33 to 40 s in place of 22 to 25. In that run the old start took only 19 s, against variants that lacked its bound on early queries.
- **The heap is not touched first.** That opens the port 0.4 s sooner at 4g. Collections' pauses were not compared.
- **Less inlining** (`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120`) cut C2's work in the first 20 s from 20 CPU seconds to 14 or less. It is still the best lead, and [still not shown to be safe](one-warm-up.md#less-inlining) for the peak.
- **What is left:** C2 takes a third of those 20 s, and five seconds pass between joining and the first new rows.

## What was deleted, and what stays

Gone are the stand-in with its loops and network, the reading of recent files while it ran, the small nodes' seven compiler thresholds, and their two minutes' wait before a tile got a reader.
That wait was for searches that seemed dear for minutes, which is now seconds. No run isolated it.

**The rehearsal stays.** Three nodes of 3g at 0.1 x and 450 queries a second were restarted in turn. No query was missed.

| | query p99, ms | ready after, s |
| --- | --- | --- |
| old store: with it | 49 | 10 to 15 |
| without | 201; 126 | 7 to 11 |
| new store: with it | 64; 320; 47 | 12 to 16 |
| without (`--warm-up off`) | 305; 213; 389 | 7 to 17 |

`EarlyClients` stays, by the table above. So do `Retiler.warmNodes`, `LayerJudge`'s patience, `TileCounts.earned` and the election of 900 ms: they [were made](a-cold-start-under-load.md) for hundreds of nodes, where new tiles meet nodes that have held none, and four working nodes cannot show that.

While 12 tiles became 26 at 40,000 rows a second, p99 was 31 ms. At 120,000 and 400 queries a second it was 252, and 37 in a run with no new tiles. So that known issue stays too.

## The simulation's model

[Its costs](cores-in-the-simulation.md) described the old launcher. A small node's launch now takes 2.4 CPU seconds and all its compiling 2, and a large node's launch 7, from the runs above. Cold searches are 22 times slower in place of 30, which is the scalar leaf's 43 ns over 2.0.
A small node's code stays 1.5 times slower, which fits 2.7 real cores at 120,000 rows and 400 queries a second. The first try took the study's 3.8 for searches. A query then cost 2.7 ms where real nodes took 0.73, and a control failed whose load real nodes hold.
