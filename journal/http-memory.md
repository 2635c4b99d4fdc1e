# Bounding the memory of requests in flight

**Problem.** A body may be 32 MiB, a node may have 512 MiB (274 MiB of heap, 51 MiB of direct
memory), and overload must give 429, never a crash.

**Options.**

- Reserve the declared length when the head arrives. Not built: a few clients that declare 32 MiB
  and send nothing would hold the whole budget, and gzip and chunked bodies declare nothing useful.
- Lease as bytes arrive and as rows are parsed, from one budget of a quarter of the heap. Chosen.
  The declared length only gives an early 429, so a doomed upload is not collected.

**What went wrong on the way.**

1. The first version (39961a4) held the body and two copies of its rows at once. By arithmetic that
   is 83 MiB for a full CSV body, over a small node's 68 MiB. Parsing in batches and letting the body
   go before joining them (a138b17) made it fit.
2. That was the wrong goal. With it, one 32 MiB body on a 512 MiB node was acknowledged once, and on
   the next try killed the node: the heap held 184 MB of byte arrays and 67 MB of columns when the
   slicer asked for more. A request stays whole through encoding, sending, decoding and slicing, so
   its 25 MB of rows cost several times that. The lease is now six times the rows (5e56469). The
   price is that such a node answers 413 above about 250,000 rows. Lifting that needs fewer copies
   after the gateway, not a change here.
3. Netty copies each write whole into direct memory, which the peers' connections share. One GeoJSON
   grid is about 20 MB. This was found by reading, and replies now go out in 64 KiB pieces (2d830b5).

**Trial.** Three 512 MiB nodes. One got, for about 30 s: 12 loops of 12 MiB writes, 4 of gzip that
expands to 1 GiB, 4 of gzip with 3.3 million ten-byte rows, 120 exports and grids that nobody read,
and 4,000 connections that stalled in a 16 KB header. The node stayed up at 430 MiB, and its budget
and connections were free afterwards. Small aggregates were answered until the stalled connections
reached the limit of 2,922; they were then refused or closed until those timed out after 10 s. There
is no limit for each client, so one client can do that. No large write got through during the storm,
since each needed most of the budget; 4b1427d turns more of them away at their head.

On three 1 GiB nodes a full 32 MiB body took 0.5 s. Three at once, one to each node just after the
start on a crowded machine, got 503 in 8 tries of 9, and no node failed. The cause was not found.

## The whole 32 MiB on a small node, looked at again

It cannot be done by a change at the gateway. The shortest legal line has 8 bytes, so a body can hold
4.2 million rows, which are 116 MiB as columns before any copy. Splitting a request would end its
atomicity. Each replica also holds about 137 bytes a row while it adds one cut, by its arrays' sizes.
So the limit stays, the 413 now gives the exact number of rows, and it comes as soon as the parser
passes it.

Trying that limit showed that it was not safe either. Three 512 MiB nodes on five shared cores got
writes through all three at once, each client sending again after a 429 or 503, for 15 to 20 s.

| change | rows in a request | runs that lost a node | most live after a full collection, of 274 MiB |
| --- | --- | --- | --- |
| none | 80,000 to 332,000 | 5 of 6 | |
| add at most a twentieth of the heap a second | 160,000 to 332,000 | 3 of 3 | |
| that, and batches of a power of two | 110,000 to 332,000 | 2 of 7 | 257 in those that lived |
| such batches, and adds counted at once, with no pace | 160,000 to 332,000 | 3 of 3 | |
| such batches, adds counted at once, and no add while many rows are in tails (87c5671) | 80,000 to 332,000 | 0 of 6 | 229 |

The first guess was that the last second's versions held the memory, hence the pace. Heap dumps put
those at 5 to 20 MiB. A hand-over's scans pinned 45 to 80 MiB of tails that had long been folded, and
each tail's index, a few bytes over 512 KiB, took a whole region of 1 MiB. Keeping few rows in tails
bounds what anything can pin. `LargeWritesIT` loses all three nodes without the fix.

The margin is thin, and such a flood causes up to 34 full collections on a node. Three 1 GiB nodes
under full bodies lived, with 600 of 684 MiB live, and answered 503 to 14 of 21 tries. One body of 4.2
million rows took 1.1 to 1.4 s on 4 GiB nodes, and the query just after it got a 503. A large gateway
in front of small replicas was not tried, and nothing bounds it.

## Small parts

The margin was too thin. On a machine about twice as fast, `LargeWritesIT` lost a node, and its load, on six
cores, lost one in 8 runs of 12. Heap dumps had no one culprit: a request of 9 MB was held some twenty times,
by stages that each allow one item of any size. Rounding such arrays up to whole regions wasted 20 to 30 MiB more.

| option | runs that lost a node | most live after a full collection, of 274 MiB |
| --- | --- | --- |
| none | 8 of 12 | 269 |
| requests of 250,000 rows; of 165,000 | 0 of 5; 0 of 6 | 247; 236 |
| **parts of 4,096 rows, sliced one at a time and added without a second copy** | 0 of 8 | 238 |
| the same, three times as long | 0 of 8 | 244 |
| the same, twice as long, with a node paused for up to 2.5 s every few seconds | 0 of 8 | 234 |
| the same, stopped for a heap dump after each of 30 full collections | 1 of 2 | 266 |

A lower limit was the first idea. It would break programs that follow the documented one, and it left nearly as
much live. The buffer's files also lost a copy on reading, and a doubled array on writing. No format changed,
since a chunk always could have many parts.

The last row shows that this is slack and not a bound: the stages' limits still add up to more than the heap.
A bound needs one budget for all stages, or a request that travels in several messages. Neither was built.
