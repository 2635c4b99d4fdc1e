# A thousand small nodes

The brief names 1,000 small machines, often many nodes to each. 0.6.0 carried 1 x on 1,000 nodes of 512m at a p99 of 390 ms, on 83 cores. The aim is 100 ms on 25 cores with ten minutes stored, and then 3 x at 200 ms.

## Questions for separate machines, written before the runs

One machine has memory for a tenth of the nodes, and each cause was found there. The smallest cluster is 25 machines of eight cores with 40 nodes each, and one more for the load.

1. From a cold start, with ten minutes of 1 x stored: what are the p99 and the cores, and are the answers exact?
2. What does a node that holds nothing take then, and where does the time of the busiest go?
3. Is 3 x carried at 200 ms? Do the nodes come back to 1 x afterwards?
4. How often does the lead change?
5. What does a copy of a reading take on disk?
6. Is a query prompt if it may come to any of the 1,000, most of which have had none for a while?
7. How does 0.6.0 do on the same machines?
8. Are the answers exact after a machine has lost power, and another was cut off?

## The runs

The machines were virtual AMD EPYCs. Each run began cold, with one load machine, and `bench` gave its writes to all nodes in turn. **Each is a single run.** The two below had the same machines and seed, one after the other.

    bin/gridfold bench --url "$URLS" --scale 1 --preload 0 --warm-up 0 --phases 60s,540s,60s,60s:2000-6000:1-3,120s:6000:3,30s --check 4

| | 0.6.0 | 98107f4c | the limit |
| --- | --- | --- | --- |
| the first minute: p99 in ms; attempts to write refused | 1,410; 1,311 | 332; 134 | |
| 1 x with ten minutes stored: a query's p50; p99 | 21; 61 | 17; 54 | 4, on three nodes |
| a write's p50; p99 | 75; 178 | about 66; 119 | 10 |
| cores, of 200 | 64 | **28.5** | 2.5 on three large nodes; 0.25 by bare loops |
| bytes of disk for a copy | 26.1 | 11.1 | 11 on large nodes |
| 3 x, after a ramp of a minute: good queries; p99 | 2%; no reply | over 99.9%; **80** | |
| million rows a second then, of 1.2; cores | 0.54; 132 | 1.2; 71 | |
| the 30 s of 1 x after it | 31% good | held | |
| cores that the hosts took | 4 to 9 | 8 to 9 | |
| answers: exact; within bounds; wrong | 65; 24; 0 | 92; 0; 0 | |

**The p99 at 1 x is hardly a gain of this work.** On these quiet hosts 0.6.0 had it too. Its 390 ms came from busier hosts, with faults and heat maps, and that run has not been repeated. The gains are the cores, the disk and the room for 3 x.

| cores in the eleventh minute: running; waiting for a core | 0.6.0 | 98107f4c | the latter at 3 x |
| --- | --- | --- | --- |
| main loops | 32.9; 23.1 | 13.1; 0.6 | 30.7; 14.0 |
| searches, small and large | 18.0; 2.1 | 5.0; 0.1 | 18.0; 7.1 |
| clients' sockets | 2.9; 1.3 | 3.1; 0.2 | 7.0; 3.3 |
| peers' bulk sockets | 1.9; 0.7 | 1.5; 0.1 | 4.5; 3.0 |
| batching and applying | 1.6; 1.2 | 1.6; 0.2 | 3.4; 1.7 |
| the network's interrupts; waiting for the disk; idle | 3.8; 0.2; 117 | 3.5; 0.2; 153 | 4.8; 0.3; 99 |
| a node: the median; 90%; the busiest | 0.030; 0.037; 0.83 | 0.011; 0.014; 0.53 | 0.018; 0.31; 0.74 |
| the 900 idlest nodes | 26.5 | 9.8 | 29.4 |

All nodes were ready 45 s after their launch, in both. The last ones to answer are still the 36 that hold tiles.

**25 cores are missed, by 3.5.** Main loops take 13, [in many small parts](a-node-that-dozes.md#on-1000-nodes), and the idle nodes 10, since each is woken by a write every 2.5 s. Searches take 5 [with the quick compiler alone](slabs-on-small-nodes.md).

## The other questions

| question | build | answer |
| --- | --- | --- |
| the lead | 98107f4c | It did not change in 19 minutes, faults included |
| faults at 1 x | 98107f4c | The 40 nodes of one machine were killed for 15 s, and later a member's machine was cut off from the other servers for 15 s. That was no test of unsynced writes. 646 of 260,000 queries missed, in those periods or as the nodes returned; they were not told apart by node. All 91 checked answers were exact |
| queries at any node | 4a1522b6 | p99 117 on 38 cores, with under a minute stored |
| a step to 3 x, with no ramp | 4a1522b6 | **It collapsed:** 9% of the queries were good, and 967,000 rows a second were stored. Main loops took 47 cores and waited for 127, amid 4,000 refused writes a second. It was level 58 s after the step ended. This was not run again, and nothing since should cure it |

That earlier build had other machines, whose hosts took 12 to 22 cores. It had a p99 of 65 to 117 on 31 cores for eight minutes, and then 220 to 620, with 429s. One replica then answered all of a tile's queries, and one such lost half of its machine to the host. Every replica now searches, but no host was as busy in the later run, so that cure is not proved.
