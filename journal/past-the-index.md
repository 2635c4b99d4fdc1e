# Windows that reach past the hot index

## The problem

On machines of 16 GiB, three of five drawn fleets held **fewer** queries than under 0.3.1: 334 against 689, 2,034 against 2,442, and none against 401.
All three had values of five or six decimals. Every earlier run had been on a machine with page cache to spare.

Such a row takes 19.7 bytes in [the index](the-hot-index.md), and 16 to 18 in a segment. Their series reach back 15 to 18 minutes, and those that end
before now 28. The index reached 14, and left 2.6 GB of page cache for the rest, where 0.3.1 had 12.

The runs below are single ones, with three nodes of `--memory 13g` in one cgroup of 46 GiB, on a machine whose other cores and whose disk were busy.
So the reach and the disk's figures mean more than the latencies.

## Causes, and what each change gains

| cause | change | by itself |
| --- | --- | --- |
| A full pool had no hole for the next bin, and that **ended the tile's index**. In a pool of 3.4 GB one index ended every ten seconds, and none was rebuilt | The bin waits in the head while the oldest bins are dropped. The pool is filled to 31/32, not nine tenths | No index ended. The least reach rose from 835 to 890 s |
| The oldest slab kept its stripes, which are half of it, until its last bin went. Holes were too small for a bin's one block | Stripes are trimmed every two groups, once no search can read the dropped rows. A bin is three blocks | From 880 to 1,010 s. Holes still take 4 to 9% of the pool |
| Each miss read 8 MiB around it. That pushed out what had just been fetched | Every segment is mapped with `MADV_RANDOM`, and its readers announce their blocks | See below |
| All three page caches held the same old segments | A share that needs dropped times goes to the tile's **keeper** | See below. It was not timed alone |

| seed 270114 at 1,000 queries a second | query p99, ms | a search, ms of wall time |
| --- | --- | --- |
| `MADV_RANDOM` on young segments, and nothing announced | 404 | 19 |
| keepers and announcements, with the kernel's read-ahead | collapse: 1.1 GB/s of reads, and writes stalled for 30 s | |
| all three | 112 to 127; 73 a minute later, at 2,000 a second | 6, then 2.3 |

At first another replica stood in once the keeper would begin 25 ms later. On busy nodes that was most of the time, which filled every cache again. It is now 80 ms,
which still passes over a machine with 100 ms of delay. Reads fell from 147 to 90 MB/s, together with the trimming.

On a quiet machine, at 5c7b0295 and c6688ddb, [five fresh fleets](figures-of-0.4.0.md#other-fleets-and-a-crowd) then held 1.0 to 2.5 times what 0.3.1 did. The three that had lost were not run again there.
The one that gained nothing has series that reach back 23 minutes, and cheap queries otherwise.

**Kestrel's own mix held 25,700 against 15,400 under that limit**, in one pair, where de1e2524 had held 30,800 to 34,100 with no limit. Its step at 26,800 failed on a
spike, with a search of 218 µs. On another machine, which needed 6.2 cores for the usual load, d2a6c0f1 held 12,800, and 0.3.1 was not run beside it.
Whether the limit, the seed, the machine or a change since de1e2524 costs this is not known. Timing those two builds alternately, with and without the limit, comes next.

## A feed five times as fast

At 2 million readings a second the index holds four minutes, and the page cache less than one. Searches then push out the newest segments, in which late rows
and repeats are looked for. Each such look waits for about three pages in turn, on the thread that adds rows, and the feed fell to 1.3 million. Three nodes shared
one disk, at 50,000 reads a second. Announcing a leaf's blocks there, and a smaller index at such rates, are the next things to try. Runs of 0.3.1 and of
`--memory 8g` were spoiled by other work on the machine.

## Not built

| idea | why not |
| --- | --- |
| The index on two replicas of three | It would reach half as far again. But a third of all shares would leave the short path, at 100 to 260 µs a message against a search of 200. Keepers pay that only for the shares that need it |
| The keeper's index reaches 25 minutes, and the others' 12 | No disk would be read. But it must follow the demand, or Kestrel's series would leave the short path, and an index cannot grow back once it has dropped bins |
| Old bins keep only their stripes, with a column of times | 13 bytes a row, but a window's end in a whole cell would cost 128 lines in place of 5 |
| The shorter side of a bin, for new boxes too | The ends in crossed cells are 30% of such a fleet's search, and this might save 19%. Extremes cannot be subtracted, so ties with a parked car's 0 need a second search |

## Where a heavy fleet's search goes

In the store's benchmark, with all rows in the index, a query takes 160 to 400 µs on four such fleets.

| | seed 270114 | seed 270115 |
| --- | --- | --- |
| ends in crossed cells | 28% | 32% |
| leaves on the edge, and their tables | 28% | 21% |
| ends in whole cells | 15% | 15% |
| extremes | 13% | 12% |
| heads | 9% | 10% |

No part is large enough to bring such fleets to a third of 0.3.1's cost by itself. Each is [near what its bytes allow](near-the-limit.md#the-roofline).

## Wrong guesses

- **"The heads of a disorderly feed use up the index's share of the heap."** They took 150 MiB of 382, and saved boxes up to 90. Under more saved boxes that share would
  fill, and bins would be dropped for it.
- **"Announcing reads is enough."** A page counts as fetched for a minute. Under pressure it lasts 17 s, and each such miss then read 8 MiB.
- **"Dropping more always makes room."** One leaf with a flood on its point needs a block of hundreds of megabytes. When an eighth of the pool is free, its slab ends instead.
