# Bugs that `gridfold chaos` found

No run has seen a wrong answer, a stale answer or a lost reading. What it found costs time, or a
process.

## A starved cluster stays collapsed

With about ten runnable threads for each core, and only 5,000 readings and 120 queries a second, three
runs at 0678b50 stayed unhealed for 30 to 120 seconds after mild faults (seeds 467137370, 743107479
and 570892271). Leaders changed every few seconds. Every replica of a new tile logged that its copy
had not come in time, and began again. Writes were not acknowledged for up to 90 seconds, while
listings were still served.

0c43956 puts merging ahead of queries, and b8459eb gives hand-overs turns of their own. At 7dc689b,
which has only the first, seed 110668700 still acknowledged no write for 96 seconds under the same
starvation. That starvation came from other work on the machine and cannot be replayed by seed, so it
is not shown to be cured. On a less crowded machine, and at lower rates, the same faults pass.

## A small node ran out of memory after a restore

At 0678b50 a lone 512 MiB node died of `OutOfMemoryError` after it had restored 900,000 readings, during
its first retiling and six exports. 5b3d006 bounds the memory of merges, and 66f57e5 leaves slack in a
small heap. The same backup and exports then passed three times out of three, at 46c415d. Nobody took
a heap dump, so which of the two cured it is not known.

## Queries refused during a join and a drain

At 46c415d, on four machines of four cores at the full load (seed 69137311), healthy nodes answered 429
to 99 queries in the six seconds after a node joined, and to 118 within half a second during a drain.
In the second case one replica was shedding load, and every gateway passed its refusal on. A shorter
run at ff82089 (seed 605020988), with the fourth node joining later, refused none. That is one run, not
a proof.

## Late refusals from a cold node

In both of those runs, 503s took up to 6.2 seconds just after all machines had lost power and started
again under the full load. Nodes that were cut off while warm refused within 4.6 seconds.

## A false alarm

Seed 743107479 drew a grid of five columns over a box one unit wide. Three of its columns hold no
position, and the checker took their reversed edges to cross the antimeridian, so it expected most of
the world in them. The node was right. d61a369 mends the checker, and the same record then passes.
