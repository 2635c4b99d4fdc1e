# The tail while a node fails

**Problem.** With one node killed or paused, the worst query took 111-754 ms against a target of 200,
and writes once stalled for 1,310 ms against 1,000. Every figure here is from one run.

## Causes

The drills ran at a tenth of the load on three nodes of one core, where each node's figures could be
read apart: `bench --cores A,B,C --scale 0.1 --preload 1m --drill kill,pause`. The first run gave each
node 1 GiB and the second 2 GiB, since smaller nodes do not warm up.

| cause | change | before | after |
| --- | --- | --- | --- |
| A restarted node said that it was ready while its code was cold. The other two never passed 166 ms | it rehearses writes and queries within its own process first (ad4cf4b) | its worst query 1,110, 868, 864 ms; ready in 7-9 s | 623, 79, 299 ms; ready in 18-19 s |
| Each lost leader doubled the election time-out, so each drill paid for those before it | it doubles only while leaders are lost faster than one in 10 s (452618a) | stalls of 307, 668, 766, 811, 2,490, 54 ms | 447, 112, 590, 533, 228, 334 ms |
| A long pull from a paused node waited 2 s | every pull ends when its source is silent (ae7b514) | found by reading | not measured alone |

A rehearsed write ends in a bad row, so it is parsed and stores nothing. The code behind the parser
is therefore still cold for the first real writes.

The longest time-out fell from 3 s to 2.4. With the new rule the simulation's worst failover took
3,503 ms, over a request's time, and the test that says so was left as it was.

## On separate machines

Three nodes, each pinned to four cores of its own virtual machine, under the full workload. The fault
lasts 8 s, and the step includes the node's return. The figures are the other two nodes' worst query
and the longest time without any acknowledgement, in ms. Those nodes refused no query.

| fault | about ad4cf4b, 5 minutes preloaded | 8a9df6e, 19 minutes |
| --- | --- | --- |
| the leader killed | 191, 639 | 90, 422 |
| the leader paused | 150, 424 | 129, 404 |
| a follower killed | 135, 107 | 59, 31 |
| a follower paused | 91, 60 | 107, 79 |

```sh
bin/gridfold bench --url "$URLS" --warm-up 30s --duration 33s --queries 2000,2000,2000,2000
```

The second run had 1,027 answers checked, all exact, and a killed node was ready 12 s after its start.
With `--url` the tool sends requests to that node before then, so its own tail was not measured there.
Without any fault the first build's worst query was also 150-170 ms, and it made full collections at the
usual load. The store's later changes are the likely reason for most of the difference.

The aims of 50 and 300 ms are missed. The stall is the election: 300 ms of silence, and a vote. A
shorter time-out was not tried.

## Two faults that did not come back

- **The backlog drill** had needed 12.6 s to get under 200 ms. It took 0.5, 0.3 and 0 s in three runs,
  with no change aimed at it. The figure is the end of the last slow query, so one straggler on a busy
  machine may have set it.
- **The buffer's growth after a backfill** did not appear. With 19 minutes preloaded and the same
  drills after it, the buffer peaked at 1.09 GB and was back at 0.34 GB within 35 s. The worst query did
  stay at 150-250 ms afterwards, from 50-100 before, on about one more core. The guess was runs that mix
  old and live rows, but the rows scanned for windows inside and outside the backfill did not show that.

Backing a backfill off by 30% a step, not 10% (495e610), gave query p99 58 and 75 ms beside it, against
86 and 101. The store changed between those runs too.
