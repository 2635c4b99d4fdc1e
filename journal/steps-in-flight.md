# Several steps of a copy in flight

## The problem

An emptied node took 64 s to be ready with 456 million readings, and a crowded tile's readers two minutes. A review blamed three things, none of them timed:
one step of 2 MiB in flight, the queue of large queries at both ends, and readers that came in rounds of 3, 9 and 27.

## The parts

Three nodes and their load of 0.15 x shared three cores of a busy machine. One was emptied of 92 million readings, 1.17 GB in 16 tiles, and was ready after 29.6 s.
It took about 5 s to join, 17 to copy and 3 to rehearse. Two of its tiles, in seconds:

| tile | offer | pace | a step's way there and back | writing | verifying and installing |
| --- | --- | --- | --- | --- | --- |
| 128 MB, early, beside three others | 0.04 | 0.86 | 2.47 | 2.97 | 0.76 |
| 138 MB, the last | 0.01 | 0.18 | 0.85 | 0.91 | 0.34 |

So a lone copy ran at 60 MB a second, and its two large parts took turns where they could overlap.

## What changed

- Up to four steps are in flight for a copy, and eight for a node. The threads for catching up do the work at both ends.
- The default pace is 400 MiB a second. At 200, 456 million readings of 12.5 bytes need 27 s for the pace alone. The scrubber's least pace is still 10 MiB.
- A tile gets [all its readers at once](runs-on-stable-sets.md).

The same node was then emptied with no load, of 1.22 GB in 18 tiles, from peers that shared one of its three cores. The first start of each series, beside cold peers, is left out: those took 78 and 40 s.

| steps | pace in MiB | seconds of copying | ready after |
| --- | --- | --- | --- |
| one | 200 | 7.9 | 13.0 |
| one | 4,000 | 7.1, 6.7 | 11.7, 10.8 |
| several | 200 | 6.9, 7.0, 7.1, 7.1 | 11.0 to 11.7 |
| several | 400 | 5.5, 5.5, 5.6 | 9.8 to 10.6 |
| several | 500 | 4.5 | 8.8 |
| several | 4,000 | 7.2, 4.9 | 11.4, 9.8 |

**Neither change gains much alone, and this is not yet the speed of the disk.** The node used two cores throughout, and in one short profile over half of its samples were the compilers'. Receiving and writing were under a fifth.
If 220 MB a second held, 456 million readings would be ready in about 30 s, and at the full pace in 18. That size was not run, nor was the new pace's effect on queries measured.

**Four steps at once broke a slow link.** `SlowLinkTest` sent 148 pages and ended no copy; most likely all four steps timed out and were asked for again. A copy now has one step in flight until a reply comes within 250 ms, and again after any that does not.

## Late rows that outran a repair

[Late rows inside live requests](closing-a-tile-to-copy-it.md#late-rows-inside-live-requests) cannot be held back, so pass followed pass. The cause is that the pace, which is meant for history, was also applied to the live feed.
From the second pass on, requests of late rows wait. So a third pass brings only what live writes have added, which every other replica took with no pace, at about three times the bytes. Such passes are no longer paced.

That entry had rejected this for two reasons. It does exceed the operator's limit, by those rows and whatever the peer has merged them with. And it does nothing where the link is slower than the late rows, but such a node could not follow the tile as a replica either.
Following the cuts into a second store during the copy would avoid the burst. It was not built, as it needs a replica with two stores.

## For real machines

Is an emptied node ready in 30 s, and are the others' queries unharmed at the new pace?

    bin/gridfold bench --cores 0-3,4-7,8-11 --load-cores 12-19 --memory 13g --duration 20s --drill empty
