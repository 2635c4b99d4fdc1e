# Sharing a round

## The problem

At 2.5 x a query cost about 360 µs outside its search, though HTTP takes 20 in a tight loop. Rounds for fresh cuts were 0.4 ms apart on three nodes, so at 1,700 queries a second a node,
nearly every query had its own. A round wakes the main loop twice, a peer once and a client loop once, and sends two messages.

## The options

| option | verdict |
| --- | --- |
| leases | freshness must not rest on clocks |
| always 4 ms between rounds | one client that awaits each answer would get 250 a second |
| 4 ms once two queries overlap | eight such clients would get 2,000 a second |
| **wait while queries keep coming** | chosen. Clients that await their answers all arrive early in the gap, and independent ones throughout it |

A wait counts as useful if a second query came in the gap's later half. Once most are in vain it stops, and tries again every 200 ms, which costs such clients 2%.
Above 16 queries a round the gap shrinks, so many connections keep the cores busy.

## Results

`bench --scale 0.1 --preload 5m --seed 11` at 7,000 queries a second, with three nodes and the generator on the same four cores of a busy machine. Each build ran once.
The second also has [slabs for runs](slabs-for-runs.md), so only the messages and the median are this change's alone.

| | messages a second at the busiest node | cores | p50 and p99, ms |
| --- | --- | --- | --- |
| before | 5,900 | 2.62 | 1.8; 24 |
| after, in two steps | 1,480 | 2.27 and 2.37 | 4.3; 31 and 4.4; 41 |

Cores that are this full seldom sleep, so the gain should be larger on nodes with cores of their own. That was not measured, and clients that await their answers were tried only in `GatheringTest`'s model.
Those whose answers take 2 to 4 ms to come back as new queries look independent, and may lose up to half of their rate.
