# Closing a tile to copy it

**The problem.** A new replica copies a peer's checkpoint, and reads what came after from the intake buffer. The buffer has one trim point, and stops waiting for a copy once it is half full.
A copy that took longer was useless when it ended. 0.4.1 met that with six patches, in [two](bugs/slow-copy-starts-over-for-ever.md) [series](bugs/late-repair-is-cancelled-for-ever.md), and two cases stayed open:
a disk that could not hold the tile twice, and a tile that grew at half the pace of copying or more. Both left a tile on two copies for as long as its feed ran.

**The cause** is that the copy chases a tile that grows. So the tile must stop growing.

## The design

1. A node whose copy the buffer has been trimmed past says so in its heartbeats: the copy is *outrun*. It goes on copying.
2. `Retiler` plans a successor from just ahead of the feed, and `LayerSwitch` puts it into service, as for any other layer. The old tile now takes only late rows.
3. The copy ends with the files that the peer has written since its first offer. They go into the same folder, so nothing is installed, verified or stored twice.
4. While it fetches those, the tile gives no credit to writes that are over five minutes late. They wait, and then get 429.

If late rows come at r and the first pass takes T, the second takes rT / pace, and takes in none. So on average they are held under the pace, with no rate to measure or set.

| option | why not |
| --- | --- |
| Close every written tile before any copy of it | It needs no second pass if there are no late rows. But a full tile is copied in about 10 s at the default pace, and the buffer waits for minutes. Each long restart, drain and move would add a tile for each live one, and a layer that every row is routed through. Reasoned, not built |
| Close it after the copy has taken some time | A new threshold. Being outrun is the very event that matters |
| Refuse every write that touches the tile while it is copied | Requests are atomic, and real feeds have stragglers. One stuck copy would stop a live feed |
| Copy strictly once, with no second pass | One late row, once trimmed, would void the whole copy |
| Close at the median time, as a redraw does for rows out of order | The hand-over would move half the tile, and be outrun itself |
| A trim point for each tile | With a straggler in most chunks, it would keep most of the buffer |

## Figures

In the simulation, a tile of 1.1 MB lost a replica under a feed of about 50 kB a second, with a buffer of 32 kB. Each run lasts 30 s.

| case | 0.4.1 | now |
| --- | --- | --- |
| copying at 128 KiB a second | repaired, after several copies | one copy, 1.47 MB fetched, one more tile |
| the same, with 3 MB free | not repaired | the same |
| copying at 64 KiB a second | not repaired | the same |

With as many late rows as current ones, and a pace of 32 KiB, the tile was repaired in about 42 s. Of 845 late writes 547 failed, and none of 845 current ones. With one late write in 40 at the usual pace, none failed.
Eight restarts in a row, in four rhythms, made no new tile. With a tile ten times as large, and each start too short to copy it, they made one at most.
In 1,575 seeds with smaller buffers and slower copies than usual, 17 closed a tile in this way, 26 had a second pass, and none failed.

On three real nodes at 150 kB a second, one came back empty under a live feed and 15,000 late rows a second at most. Each line is one run.

| version | repaired after | fetched | late writes | live writes |
| --- | --- | --- | --- | --- |
| first | 220 s, and 190 s | 32 MB, and 27 MB | slowed to about one a second, and none refused | none refused |
| now | 120 s | 17.6 MB | 32 of 159 got 429 | none refused |

**What I had missed.** A batch that one writer gives up goes to another prefix, and a writer forgot an idle flow together with its debts. So one client that waited for each reply found fresh credit again and again.
The simulated test did not show it, since its writes never pause. A flow that owes such a tile is now kept. Also, a copier's word now lapses a second after it was asked in vain, and not a second after it last spoke.

## What it replaced

- Reusing the segments of an installed copy, which needed room for the tile twice.
- Leaving a peer that sends more slowly than the tile grows, and remembering which were left. Any peer that sends at all now gets to the end.
- The rules for calling off a late copy, and for giving it a helper. Heartbeats now say whether a copy's bytes are coming. A tile whose incoming replicas are late is tended as if it had none, and only a copy that gets no bytes is called off, which wastes nothing.

## What is left

- Stragglers inside current requests are never refused. If they alone exceed the pace of copying, the copy does not end.
- If a trim passes a late row just while the finished copy is verified, the copy begins again.
- A node that can never keep up with the feed closes each of its live tiles once each time that it is outrun, which takes half a buffer at least.
- [A tile with one copy left](bugs/one-tile-holds-the-buffer.md) still holds the buffer. I had hoped that closing would mend it. But the chunks that were written before are its second copy, and must stay until a copy has been made.
- [A trim that passes a replica which has yet to save](bugs/two-seeds-that-do-not-heal.md) involves no copy at all, and is unchanged.

**Tests.** `SlowCopyTest`, and on real nodes `known-issues/slow-copy-starts-over-for-ever.py` and `late-repair-is-cancelled-for-ever.py`.
