# Overload

## The problem

The first full-size run, at `baseline`, preloaded 558 million readings at 2.15 million a second and then
collapsed under 2,000 queries a second: 81 to 135 answered a second, a merge lag of a minute, and one node
out of heap. The machine was shared and busy, which made it worse, but it never recovered.

## Causes, and what was done

| cause | change |
| --- | --- |
| Queries and the tasks that apply cuts shared one queue. Queries waited for cuts that waited behind queries | Only a core's worth of queries is in the pool's queue at a time |
| Folding ran at nice 10, so saturated queries starved it, tails grew, and queries got slower still | Nice 5, and a strained node runs a quarter as many queries at once |
| A query that had waited 4 s was still computed, and after 400 ms on three nodes | Newest first after 150 ms, 429 after 600 ms, and a finished read cancels its duplicates |
| Writers were slowed only when two replicas lagged, so one node fell a minute behind and filled the buffer | One strained node holds chunks back three ticks in four. It cannot stop writes |
| A write that was slow because of that hold was sent to another prefix, which doubled it | It goes to another prefix only if some prefix is getting through |

On the same busy machine, 15,000 queries a second offered then gave 14,600 answered and the rest refused,
with the feed held at 400,000 readings a second and an acknowledgement p99 of 73 ms.

## Small nodes

A 512 MiB node still ran out of heap within 15 s of a bulk load. The first guess was that the queues'
shares added up to too much. They did, but the larger cause was that all the chunks that had been held back
went into one cut, which a tile must decode and apply at once. A cut is now bounded, its bound follows the
heap, and 96 MiB of the heap is nobody's share.
