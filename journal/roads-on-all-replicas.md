# Roads on all replicas, and a deadline for work that advances

## The problem

[50,000 roads with sensors](long-windows-and-many-roads.md#50000-roads-with-sensors) took 2.7 to 4.0 s beside 1 x on three nodes, for a target of 2.7, and a node's first such request was refused. One node at rest took 1.3 to 1.7.
Figures are from a busy machine unless they say "quiet".

**Roofline.** A request takes about 9.6 s of CPU there, and the usual load leaves 8 of the 12 cores. That is 1.2 s, and parsing and printing add about 0.5 on one thread.

## The causes

**The work was often not spread.** A share goes to any replica that would begin within twice the best time and 3 ms. The gateway's own time counts as 0, and under load a peer's small replies often take over 3 ms.
Then all 782 groups of roads stayed on four cores, and the peers got some only as second attempts, after 1.5 s. On three nodes of two cores, the threads for large queries used these seconds of CPU:

| | the busiest node | the idlest |
| --- | --- | --- |
| before, in 6 requests of 12. In three of them the gateway was the busiest | 2.6 to 3.5 | 1.3 to 1.8 |
| after, in the least even of 12 | 2.5 | 1.7 |

A large read now takes replicas that are slower by up to 0.1 ms for each of its shares, since on one node the shares wait for each other. A read of four strips chooses as it did.

**The refusal was the deadline of 3.5 s.** No memory account was near its limit. A first request costs each node 1.2 to 1.6 s more for compiling: the walk's code has seen only one kind of visitor, and is thrown away. A host at half its speed does the rest.

| option | verdict |
| --- | --- |
| a longer deadline for many regions | no. One whose replica hangs must still be refused within 5 s |
| **go on while over half is done and answers keep coming,** for 3.5 s more at most | taken. A refusal wasted all the work, and its repeat would have met the same end. A read that stalls is refused half a second later |
| ask for sensors in the warm-up | not built. The roads have tags too, and a tagged stand-in would change how the plain write path is compiled. Every start would pay for a request that few clusters get |

## Where the CPU goes

One node at 0.6 x, with slabs in 17 parts: 19 million rows match, in 3.3 million pairs of road and car, and 213 million are read. It takes 4.7 s of CPU.

| share | |
| --- | --- |
| testing rows against roads: in slabs; in side runs | 16%; 15% |
| reading and hashing ids | 14% |
| reading codes from the parts | 10% |
| adding rows to their entries | 9% |
| judging cells | 7% |
| parsing and printing | 6% |

We had suspected the parts, which have a table of ids each. They are a tenth. The surprise was the side runs: they have 1% of the rows and take a quarter of the time, since each of their leaves holds most of a group's roads.

| change | gain by itself |
| --- | --- |
| a cell that holds all of a region's bounds is crossed, with no survey | judging fell from 7% to under 5 |
| a thread reads its CPU clock only while its node is crowded | 2%, for folding and building too |
| find a row's entry with no branch | **none:** 10% for 8. Each row then waits for the count of entries that the last one left |
| two tables of masks, by longitude and by latitude, that give each row's roads | not built. By estimate, half of the pairs of road and leaf have a row, so it would save 5% |

## Beside the usual load

The first trial ran the old and the new cluster at once on one machine of 32 cores. That halved its speed, and two runs of three were out of time. In the other, which lacked the longer deadline and checked no answers, both refused the first request.
The second took 3.9 s before and 3.6 after, and plain roads 1.7 and 1.3. The request took 18 s of CPU, with 10 of the 12 cores busy. So holding large queries to a third of the cores, while searches wait, cost a fifth at most.

Then the new build ran alone, three times, on a quiet machine. Each request had a step of 12 s, and the times are in ms.

```sh
bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-23 --memory 13g --where --retention 21m --preload 9m --warm-up 8s \
  --duration 0 --drill roads-with-sensors,roads-with-sensors,roads,roads-with-sensors --drill-time 12s --check 10
```

| run | the first with sensors; the others' p99 | later ones; p99 | plain roads | answers checked |
| --- | --- | --- | --- | --- |
| 1 | **3,970;** 86 | 1,840, 2,130; 26, 29 | 852 | 96 exact |
| 2, which began with plain roads | **2,910;** 55 | 2,690; 49 | **1,070, 1,080** | 81 exact |
| 3 | **2,900;** 70 | 2,100, 1,850; 33, 27 | 794 | 78 exact |

No request and no query was refused. The one of 3,970 would have been before. The old build was not timed in turn with these: its figures are the 2.7 to 3.6 s of earlier runs.
**So the later requests meet the target, with little room in one run, and a cluster's first does not.** The steps of the later ones were held. Those of the first were not, though a step of a minute would have had five times the queries.
Of a road with sensors, the tool checks only the totals.

A first request took about twice the CPU of a later one, so leaving sensors out of the warm-up was the wrong guess. That is the next thing to try, with its cost to a start and to the plain box.
