# Credits

## The problem

Six controllers set one write rate: the gateway's window, the writer's promises, the pace of backfills, the leader's hold,
and its limit and ramp. Each mended one run ([overload](overload.md), [writes past the limit](writes-past-the-limit.md),
[a cold start](a-cold-start-under-load.md)), and each took the others' delay for load. The leader held chunks in the order of
their streams, so one late tile stopped every dataset.

## Options

These were weighed by reasoning. Only the last was built.

| who gives credit to whom | why not, or why |
| --- | --- |
| replicas to the leader, by heartbeat | A stream mixes datasets, so the leader cannot hold one alone. Heartbeats take 100 to 500 ms, and the lag must stay under 120 |
| replicas to gateways | A thousand gateways that may each send one batch put a million rows on one cold tile |
| replicas say "stop" and "go" | At "go" everything that waited comes at once |
| **replicas to the streams' writers, when asked** | Writers are few, and hold a batch before it has a place in any order. They ask only once half is spent, and a lost reply needs no rule |

A replica does not know its own speed, so it does not state bytes. The credit is what came back lately (`Credit`), which
keeps the queue at a time, whatever the speed. The gateway uses the same class with a second's queue.

## What each change gains

In the simulation, at a hundredth of the rows, with tiles that take 2.5 times the feed (`WriteCreditTest`,
`SlowMachineTest`). Times are ms.

| scenario | before | after | by |
| --- | --- | --- | --- |
| twice the limit, 3 nodes: stored; slowest query | 96%; 155 | 99%; 170 | |
| the same, 13 nodes | 86%; 599 | 99%; 167 | one rule at every size |
| the live feed beside a backfill of twice the limit: refused; p99 | 1,063 of 2,800; 2,144 | none; 12. The backfill gets 93% of the rest | a credit for each urgency |
| another dataset, beside a tile that is stuck | 452 of 800 refused | none; p99 10 | a credit for each dataset |
| the `slow_tile` drill, 48 nodes: the first tile's lag; queries refused | 6,600; 147 | 1,511; 16 | no news goes through relays |
| the ledger stands still for 2 s | 6 refused | none | only writers declare overload |
| a slow follower: p99 | 1,601 | 11 | a batch that is overtaken moves on |
| a leader with a slow network: p99 | 490 | 11 | the same, and the hand-over |
| a leader with a slow disk | 385 refused in 5 s | none; p99 785 in those 5 s, then 11 | the hand-over |
| every sync on every node takes 150 ms: rows a second | 3,950 | 7,560 | the credit follows the commit's time |

The old code passed three more scenarios, which are kept: a leader that dies amid a hand-over, a feed that resumes ten
minutes late, and a backfill with one slower replica. So the first of those does not reproduce the 385 refusals of
[the real run](checking-one-cluster.md); the standstill does, in small. There the first late answers narrowed the window to its floor.

## What failed

- **A lump went round for ever.** A whole credit came back with one cut, and was spent on the next. It never shrank, though
  it took 300 ms to apply. Late bytes now earn less, which took the slowest query beside a backfill from 327 ms to 92.
- **A slow leader handed over where all were slow.** With 150 ms syncs an election took 3 to 5 s, and each new leader left in
  turn: 170 rows a second were acknowledged. The first guess was the credit's cap on a commit's time. A leader now leaves only if
  writers report that chunks are synced quickly.
- **It still handed over on starved machines.** In `chaos --nodes 4 --seed 12`, just after all nodes had restarted on a machine with
  twice as much work as cores, a hand-over began 9 s without an acknowledgement, and broke `writes-go-on`. A third of the chunks being quick
  had been enough, and a chunk that was sent again looked quick. It now takes nine in ten, of other writers, timed from their making.
  The same seed then had no hand-over and kept `writes-go-on`, on a less busy machine. It still broke `queries-go-on`, by one 429 in 10,628.
- **A slow ledger counted as overload,** so the backlog after a hand-over brought 429s. A queue now counts in full only while it waits
  for tiles, and by a quarter while it waits for commits.
- **Half a page was too little for a late flow.** At twice the limit it began with all that the tiles could take, and after 5 s had
  single seconds of 55 to 70%. The test ended just before that, and failed by 10 rows once other changes shifted it. The live flow's lag, not
  waiting for the third replica, and its memory limit each changed nothing. A least credit of one page holds 99% on six seeds. With one and a half, a query
  beside a backfill took 222 ms, and with two, live writes took 306.

## Needed after all

| mechanism | why it stays |
| --- | --- |
| asking before sending rows, when in trouble | Without it a thousand gateways flood a full writer (`full_writers`). The promises are gone |
| a late 429 | Clients that retry at once. It is now a fixed half second |
| moving tiles off slow nodes (`SlowNodes`) | Credits leave one slow replica behind, but two set their tile's pace. It places, and paces nothing |
| waiting for the third replica | Only for writes that are not live. A long import would else leave the slowest node to be copied afresh |
| the bound on a cut's size | A tile applies a cut at once |

A gateway no longer narrows its window when clients hang up. Its queue is about a second, so a client whose time-out is
shorter than 1.5 s sends its writes twice under overload.

## The feed's own cost

A profile of three nodes at the usual load put a node's main loop at 0.49 cores, queries included, the two logs at 0.14 and
0.11, and the connections for rows at 0.09. No method had 0.08. All of it follows the number of batches and cuts, and not their size.

So a node that is busy with searches makes them fewer (`BatchGap`). In the simulation, cuts fall from 327 a second to 62. To
measure it alone, it was forced on at 2,000 queries a second, in one pair of runs on a busy machine:

| gap | cores | messages a second on the busiest node | query p50, p99 | acknowledgement p50, p99 |
| --- | --- | --- | --- | --- |
| 1 ms for batches, 3 for cuts | 3.51 | 5,630 | 2.8, 22.7 | 12.9, 48 |
| 16 ms | 3.27 | 4,010 | 1.4, 13.3 | 26, 51 |

That is a quarter of the core that was hoped for. It also bounds what fewer hand-offs for each batch could gain, so those were left.
Recycled log files were not built: a prototype saved 0.1 cores and some of the tail with them, but old records behind the new
would need another format and another model of a torn write. The acknowledgement's p99 of 15 ms was not reached in any of these runs.

## On real nodes

All of these are single runs on a machine with more work than cores, and the load generator was late in most. They settle little.

| run | result |
| --- | --- |
| all three lose power under the feed | queries failed for 14.7 s after the restart, and writes for 16.9 s. About 7 s went on starting, and 10 on applying the buffer with cold code, which earns no credit. The warm-up before joining came later |
| 5 million readings a second offered, to nodes that got 7.6 of their 12 cores | 1.29 million stored, as in that run's bulk load. But query p99 was 4.5 s, and a search took 26 times as long as usual |
| a slow node, and then a power loss, with that flood's backlog still to send and 2 cores in all for the nodes | most queries were missed, and it was not level 45 s after the restart |

The second is [answered by holding credit while queries wait](floods-of-rows.md#the-pace).

The server did not get smaller. The change to credits removed 963 lines and added 1,547, which include the slow leader, the disk's reserve and the memory account.
