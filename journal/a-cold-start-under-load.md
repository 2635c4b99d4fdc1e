# A cold start under load

## The problem

A new dataset has one tile, and a new JVM is slow. Hundreds of small nodes that were put straight under
400,000 readings and 2,000 queries a second never caught up. Such runs had been excused by warming the
nodes first, but a cluster that restarts after a power cut meets the same thing, with a backlog on top.

## 306 nodes on nine machines

Each row is one run, and keeps the changes above it. 400,000 rows a second are needed.

| change | what was seen |
| --- | --- |
| none | 550 MB/s between nodes, six times the usual, and nothing acknowledged in time. Each gateway's least window of 2 MiB was sent six times to a few writers that turned it away |
| a gateway asks for room before it sends rows again | 25 MB/s, and almost no rows: half of all CPU was the C2 compiler, mostly on gateways' code. Retries looked like a feed for 42 tiles, on 126 more cold nodes |
| C2's thresholds times 20; tiles beyond the first draw must be earned by stored rows | 200,000 a second, a third of them repeats. Every cold holder was strained, so its tile was moved to the next cold node |
| thresholds times 6; strain counts only above the other holders'; a writer promises a second of its own pace | 500,000 to 800,000 after 80 s, half of them repeats |
| half a second, and late batches yield to fresh ones | worse, by chance: the first draw had 3 tiles, they stored too little to earn more, and queries came early |
| 12 tiles need not be earned; slow peers are probed less | the 12 tiles took 65 s to take over. Their 36 hand-overs each counted the same unsealed rows against the source's heap, and broke each other off. A share took 3 ms, because the raised thresholds kept the vector code slow |
| the store's packages are compiled early | 0.5 ms a share, 380,000 a second, but clients saw only 130,000 acknowledged |

**A wrong guess, for three of those runs.** The repeats were blamed on queues in the writers, and the room
was cut twice for it. Much of it was the load tool. Its connections had just been bounded, and a write's
2 s ran while it waited for one, so it was given up just after it was sent. The time-out now starts at
sending. Whether a writer's room needs to be as short as it is now was not measured again.

**Not built:** answering 429 for a batch that found no room. It is allowed, as no writer has seen the rows,
but clients would come back sooner, and each return is parsed again.

## 1,008 nodes on 28 machines

| code | result |
| --- | --- |
| all of the above | no rows for a minute, and half of the queries missed. Fresh-cut rounds took 0.5 to 2.4 s, because each node asked a slow relay again every 30 ms and then the seats. The leader changed eight times. It was catching up after 200 s |
| rounds and fetches back off; the load tool is mended (1289d56, with 71f4423 and e682a9b) | no query missed; p99 2,030 ms in the first 20 s, 65 in the next, then 35 to 42 |
| the same without the compiler's settings and the hand-over's count (71f4423, e682a9b) | nearly every query missed for 200 s, on one tile that could not be handed over |
| with both again, 1,014 nodes on 26 machines (8a9df6e) | nearly every query missed for four minutes, on the same one tile. Three minutes after the load it was still behind, and a new dataset stored nothing |

After the third row those two changes were believed to be the cure. The fourth shows that the start still
tips one way or the other, so their worth at this size is not known. In both bad runs the first tile was
30 to 60 s behind while chunks kept being cut, and a hand-over needs that tile at a fresh cut, so the new
layer could not be filled.

## The pattern

Five places asked again after a fixed time: reads, probes, batches, rounds and fetches of entries. Each is
right for one dead peer and wrong for a thousand nodes and one slow one. All now keep their first, quick
retry and slow down after it.

Relayed slices and prefixes by district were again not built. Under this overload a writer sent 2,500
messages a second, and about 1,300 of those answered asks for room and probes. A holder took 160 slices a
second.

## Bounding the backlog

By reading, the leader failed to hold chunks back because it believed a heartbeat for only 300 ms, and those
of swamped nodes come later. That was true. The simulator's `slow_tile` drill shows it: the first tile lags
by 45 s and is never handed over, and by 4 to 9 s once a node is believed until it says otherwise.

**The wrong guess was that this would be enough.** With only that (and looking less often at old requests,
which had been half of a cold main loop's time), 100 processes on eight cores still stored almost nothing in
three minutes. In that run nothing at all was cut for 110 s, until the leader changed; why is not known, and
no later run did it.

## The retry storm

The load tool retries each refused write within 250 ms, whatever `Retry-After` says, so refusals grow with
the backlog. Cold code refuses a write in 1 to 2 ms. The kernel shares a machine fairly between threads, so
150 nodes that only refused left a quarter of a core to each of the few that stored. The tool was left as it is,
since real clients do this too.

These are 162 nodes on nine four-core machines at 0.5 x, one run each. 200,000 rows a second are needed.

| change | first tiles | what was seen |
| --- | --- | --- |
| the backlog is bounded | 2 | 33 MB stored in 100 s, 20,000 refusals a second, nine changes of leader |
| windows shrink to 64 pages for the whole cluster; refusals are up to 1 s late; elections wait 900 ms | 8 | one leader; level after 150 s. Cold searches took 4-25 ms, looked hot, and drew readers onto more cold nodes |
| every node warms up when it gets a tile | 6 | worse: once queries began, they starved folding, and writes stood still for 90 s |
| the same, with 12 tiles at once | 12 | worse again: 36 warm-ups of 10 s of CPU each, and some tile was always 120 ms behind |
| only later newcomers warm up; a small node is behind at 1 s; no 12 at once | 5 | writes stood still for 50 s, until the run was ended |
| the same with 12 at once | 12 | 150,000 rows a second after 80 s |
| and the HTTP threads at nice 6 | 12 | level after 70 s |

The last three ran at the same time, on different machines. More tiles help because they are more threads, and
so a larger share of the machines.

- **The lower priority first applied to every small node.** Three of them on two cores then sent refusals
  seconds late, and `chaos` failed in two runs of four. It now applies only on the shared machines of a large cluster.
- **The first layer's size was luck.** It was drawn from the first heartbeat that came, so one feed got 2 tiles
  or 42. A feed is now rated for a second first.
- **Not tried:** compiling all but the store with C1 alone. The compilers are 40% of a cold gateway's CPU, but a
  node with a core of its own would be slower for life.

What is left is the compilers' work, which no ordering removes. [Scaling](../docs/scaling.md) has the figures.

## 1,000 nodes again

All four runs caught up, where one of two had not. But three of them did it with 42 to 59 tiles in place of 12, and
kept a p99 of 74 to 211, since every query waits for the slowest of its holders.

| code | tiles |
| --- | --- |
| the first layer follows the sample | 42 at once, because the sample counts retries |
| small nodes must earn them | 12, and then 31 more: catching up really stores twice the feed |
| and wait 120 looks | 12, and then 36 more. A layer that was merely too coarse counted as grossly uneven, which needs no waiting |
| gross means against the layer's own mean (c149be5) | 12 |

## The longer election's price

The ledger's patience was counted in time-outs, so 900 ms also raised its limit from 2.4 s to 7.2, and it forgave three
times slower. With leaders deafened or muted in turn, `chaos` then saw writes stall for up to 10.8 s
(`--faults deafen,mute --seed 5 --seconds 200 --backup-every 0`). The limit and the spells are now times. That run's
longest stall fell to 2.3 s, and three other seeds had 2.0, 2.0 and 3.2.

One of those (`--faults deafen --seed 6`) broke `queries-go-on`: 8 of 17,985 queries got 429 in seconds 7 to 9, from nodes
that had just started, while over a hundred other JVMs were starting on that machine. See
[late refusals](late-refusals.md#a-few-queries-after-a-stall).
