# Bursts of queries

## The problem

A rolling upgrade of three machines under a crowd gave 429 to 65 of 404,656 queries, on nodes that were not
restarting. The same run on one machine, with two cores for each node and 70% of the load, refused 2,000 to 7,000. The
refusals came in bursts of 3 to 20 seconds, when a crowd, a hand-over or a wave of seals met a node that was still
compiling. In a restarted node's first 40 s the compilers took 28% of its CPU, and queries 3%.

Two rules made refusals of such a burst. A query that had waited 600 ms was turned away, with 2.9 s of its time
left. And serving the newest first starves the oldest for as long as the burst lasts, so a longer limit alone would
not have helped.

## Options

The runs of one table were side by side on one machine, once each, with seed 260176035. The count is of queries that
failed on a node which owed an answer, of about 250,000.

| at 70% of the load | failed | over 200 ms | p99, ms |
| --- | --- | --- | --- |
| 0.3.0 | 2,081 | 14,348 | 784 |
| the oldest are served at 1.2 s; shedding starts at 2.5 s; replies carry the longest wait | 3 | 12,209 | 799 |
| an upgrade from the first to the second | 3,456 | 17,540 | 1,002 |

Nearly all of the third row's failures came in one burst, while only one node ran the new code.
The second row's three were 503s. A query of many tiles takes several turns, and by reading it waited out the whole queue for
each. It now keeps its place.

At 85% of the load, while the host was slower, every variant was overloaded for most of the run:

| | failed | ready after, s | the optimising compiler, CPU s |
| --- | --- | --- | --- |
| the chosen design | 6,526 | 58-68 | 230 |
| merging at nice 9 and large reads at 7, from 5 and 4 | 5,234 | 52-64 | 229 |
| less inlining (`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120`) | 1,950 | 49-54 | 139 |

- **Lower priorities** made no clear difference, and once starved folding ([overload](overload.md)).
- **Less inlining** is the best lead left. At 10,000 and 15,000 queries a second it cost the same CPU within 2%. But
  offered 40,000 it did worse in both of two pairs: 21,800 answered against 25,200, and a p99 of 3.4 s against 2.5.
  That is the main job's limit, so it is not the default.
- **Plain oldest-first** was not built. It is simpler, but makes every query of a burst late.
- **Holding writes back for queries** was not built: a flood of queries could then stop the feed.

## One rule for relief

A node that serves the newest first answers most queries quickly, so its times hid its queue. 0.3.0 had a second rule for
that, which saw only the gateway's own node. Each reply now carries the longest wait, every gateway counts that as the
answer's time, and the second rule is gone. The first rule could move half of a node's queries at most, and now moves nearly
all. `SlowNodeTest` fails with the half.

Nodes that lack the CPU for longer than a burst still refuse queries.
