# One warm-up

## The problem

0.3.1 had three rehearsals: one of the store, one of requests against the live cluster, and a stand-in for an empty cluster.
Which of them ran depended on the heap, the cluster's size and its contents. Two more mechanisms let the cluster know that
a node was cold: a newcomer reported itself behind, and its first 10,000 searches counted as no heat. Still the
manual said to wait two minutes between the nodes of a rolling restart.

## Options

Each row is one run of `bench --drill rolling-restart` on three nodes of four cores, at Kestrel's load, with 30 or 60 s of
history. **Other work shared those cores**, at a load average of 30 to 75 on 32, so the latencies compare only roughly.
The optimising compiler's CPU time is the steady figure. No query failed in any run, and no answer was wrong.

Before the hot index:

| | query p99, worst, ms | writes refused | ready after, s | compiler, CPU s a process |
| --- | --- | --- | --- | --- |
| no warm-up (with the new write credits) | 414, 1,470 | 0 | 9-14 | 21-34 |
| the three rehearsals | 159, 688 | 0 | 16-21 | 24-42 |
| the same, with the ahead-of-time cache | 207, 700 | 0 | 18-27 | 22-36 |
| the same, with less inlining | 100, 463 | 0 | 13-17 | 13-18 |
| one stand-in, for 6 s before joining | 30, 159 | 0 | 11-13 | 21-32 |
| the same, with less inlining | 23, 120 | 0 | 10-12 | 14-16 |
| one stand-in for 6 s, with the write credits, on busier cores | 393, 1,350 | 711 | 15-22 | |

With the hot index, where every refusal that was looked at was a write with no reply in 2 s:

| | query p99, worst, ms | writes refused | ready after, s | compiler, CPU s a process |
| --- | --- | --- | --- | --- |
| 6 s | 1,820, 3,780 | 610 | 13-20 | 24-33 |
| the same, with less inlining | 1,650, 4,290 | 318 | 12-18 | 13-20 |
| a fixed amount of work, on the busiest cores | 1,930, 5,050 | 782 | 35-38 | 29-45 |
| the same, with less inlining | 668, 2,240 | 47 | 14-18 | 16-20 |
| **the same work with a restart halfway, usual inlining: what ships** | 844, 4,010 | 63 | 17-22 | 31-44 |
| **the same at 6580752, at a load average of 31** | 228, 1,240 | 0 | 19-20 | 32-42 |

**So "none refused" held in one of the two runs of what ships.** Each node is slow just after it becomes ready: for about 1 s in
the calmer run, and for up to 4 s in the other, where 63 of about 30,000 writes were sent again after 2 s. The cause is
not known. Code that is thrown away when it meets real files is not likely: on the node that was traced, only two compiled search
methods were. Other suspects are the index's rebuild, and client loops that run at a lower priority than the
compilers on cores that are half taken. Run it on free cores first, and with 19 minutes of history.

### The ahead-of-time cache

It holds no profiles here. JDK 25 archives no module graph when an incubator module is loaded, then links no classes
ahead of time, and then drops the profiles. The store needs `jdk.incubator.vector`. After a minute of training under the
full load, `-XX:AOTMode=create -Xlog:aot` reported 4,945 classes, 0 of them linked, and 0 `MethodTrainingData`, in 45 MB.
So it is only a [class archive](starting-a-node.md). Try again when the Vector API leaves the incubator.

### Less inlining

`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120` halves the compiler's work in every run. [Earlier](bursts-of-queries.md)
it lost 13% of the peak. Two lone nodes were now run side by side, and then on each other's cores:

| usual; less inlining | first pair, on half-taken cores | second pair |
| --- | --- | --- |
| cores at 5,000 queries a second | 1.96; 1.73 | 1.67; 1.82 |
| answers a second when overloaded | 6,810; 8,270 | 17,200; 16,700 |
| search when overloaded, µs | 270; 237 | 114; 122 |

That does not show that the peak is safe, so it is not the default. It is the best lead for machines that restart slowly.

### The small nodes' compiler thresholds

They stay, and were not measured again. They [were chosen](a-cold-start-under-load.md) on 300 to 1,000 nodes, which one machine cannot show.

## The choice

A stand-in node in the process takes writes and queries over a real socket, before the real node speaks to any peer. It
knows only the HTTP API, so it warms whichever index and request path there are.

- **It is made of the real classes**, and borrows the real pools and client loops. The earlier stand-in had a loop and
  channels of its own kinds, and compiled code is bound to the kinds that it has seen. This gain was not measured alone.
- **Twelve readers, not two.** Each query waits for a fresh cut, so two made only 1,175 queries in 6 s.
- **It ends by its work.** In 6 s it served 14,000 queries on free cores and 900 on busy ones, just where warming matters most.
  The rate jumps once the vector code is compiled: 2,200 queries in 6 s, and 37,000 in 12.
- **It restarts halfway.** A wrong guess was that the stand-in would follow any index by itself. The hot index answered nearly all of its
  queries, so no method of `Search` or `LeafScan` was fully compiled (19 are now), and a restarted node needs just that until its index is rebuilt. The
  first half now runs with no index. That did not end the stalls above, which came from [accepting too few connections](short-of-cores.md).

The price is that a node is away for longer, also after a power loss, when nobody serves meanwhile. The transport between
nodes and TLS are not warmed. Small nodes warm up only at their first start and for 4 s, and a cold start of hundreds
of them was not run again.

A restart has since come to spend only 5 s on the stand-in, and then [rehearses real searches](coming-back.md).
