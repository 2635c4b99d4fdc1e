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
That holds only for late rows in requests of their own, and [not for those inside live requests](#late-rows-inside-live-requests).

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

## Late rows inside live requests

A request is as urgent as the newest of its sampled rows, so step 4 never holds late rows that travel with current ones. Each pass must then be followed by another, for the rows that came meanwhile.
This was at first only reasoned. The simulation shows it, and [unpaced later passes](steps-in-flight.md#late-rows-that-outran-a-repair) have since closed it. It has not been run on real nodes, where the default pace is 200 MB a second.

A tile of 100 rows lost a replica, with a pace of 4 KiB a second and a buffer of 8 KiB. A request of 20 current rows came every 400 ms. Each line is one run of one seed.

| late rows each time | outcome | fetched | writes that failed |
| --- | --- | --- | --- |
| 1, in the same request | repaired after 53 s | 203 kB | none |
| 10, in a request of their own | repaired after 70 s | 271 kB | 121 of 175 late ones, and no current one |
| 10, in the same request | still on two copies after 240 s | 971 kB, at the full pace throughout | none of 600 |

When such requests stopped after 120 s, the copy ended 85 s later, and every answer was exact. So the fault is a missing third copy, and no reading is lost by it alone.
Below the pace, late rows only lengthen the copy. At 32 KiB a second under 400 current rows a second, 0.5, 20 and 80 late rows a second gave 31, 37 and 72 s.

No small fix is safe. These were reasoned from the code, and none was built.

| option | what stands against it |
| --- | --- |
| Give live writes no credit either, if they touch the tile | A flow earns its debts back in order, so one such debt would stop the dataset's writes of only current rows too |
| Have the writer refuse a live batch that touches the tile | A batch joins many requests, and those of only current rows would be refused with it |
| Judge a request by its oldest row | Every feed with stragglers would count as late under any load, with or without a copy |
| Fetch the later passes with no pace | It breaks the operator's limit, and does nothing where the link or the peer is the limit |
| Give mixed requests a flow of their own, which waits only once the passes stop shrinking | The likely cure. But it divides the credit of every live feed that has stragglers, so it needs the load drills |

**Two wrong turns in the test.** A run with 200 late rows a second at 32 KiB was given up as too slow, so the test scales the pace and the feed down.
Its first version then failed the final check of health, which allows 60 s. The lost replica is dropped only once the others have verified their files, and that is paced too: it took 93 s. The test now waits for it.

## What it replaced

- Reusing the segments of an installed copy, which needed room for the tile twice.
- Leaving a peer that sends more slowly than the tile grows, and remembering which were left. Any peer that sends at all now gets to the end.
- The rules for calling off a late copy, and for giving it a helper. Heartbeats now say whether a copy's bytes are coming. A tile whose incoming replicas are late is tended as if it had none, and only a copy that gets no bytes is called off, which wastes nothing.

## What is left

- If a trim passes a late row just while the finished copy is verified, the copy begins again. [That is mended](bugs/verified-copy-begins-again.md).
- A node that can never keep up with the feed closes each of its live tiles once each time that it is outrun, which takes half a buffer at least.
- [A tile with one copy left](bugs/one-tile-holds-the-buffer.md) still holds the buffer. I had hoped that closing would mend it. But the chunks that were written before are its second copy, and must stay until a copy has been made.
- [A trim that passes a replica which has yet to save](bugs/two-seeds-that-do-not-heal.md) involves no copy at all, and is unchanged.

**Tests.** `SlowCopyTest`, and on real nodes `known-issues/slow-copy-starts-over-for-ever.py` and `late-repair-is-cancelled-for-ever.py`.
