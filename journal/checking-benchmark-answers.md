# Checking a benchmark's answers

## The problem

A full run stores 600 million readings, and a fast wrong answer is worth nothing. A copy of the
readings in the load generator would take about 10 GB, and at ten times the load no one machine could
hold it.

## What was chosen

A reading is a pure function of the seed, the car and the tick, and a request is a run of consecutive
slots. The generator keeps 16 bytes a live request (the acknowledged cut, and the earliest possible
one) and nothing for the preload, which ends before the first query. A retry makes its body again, so
a backlog of writes holds no rows. Several load machines swap only those cuts.

Two parts of the workload do not fit a pure function at first sight. Both were settled by reasoning,
with no rival built:

- **Late readings.** Moving a reading to a later request needs a mapping that can be inverted. Instead
  1% of the slots carry a reading with an older time. Its offset between two ticks comes from the tick
  number, so no two slots can yield the same reading, and every reading has exactly one request.
- **Repeats.** A repeat of a request still in flight would put one reading into two uncertain
  requests, whose totals no longer add. Repeats are therefore drawn from acknowledged requests, and
  the oracle ignores them. The cost: the benchmark races a reading against its own copy only through
  retries.

The oracle's outer loop is the cars, not the answers: a region box touches nearly every car, and this
way a car's readings are made once for all the boxes that it can reach.

## Requests that may be in an earlier cut

A retried write may have been committed by its first attempt. Accepting any answer between "none of
these" and "all of these" would miss a request that was counted in part. So the oracle searches for a
subset of whole requests, with count, sum, minimum and maximum pruning each step, and falls back to
the bounds only past 50,000 open choices, which it reports apart. A request cannot be in a cut that
the client had seen before sending it, which keeps the candidates few.

A client cannot see a node's own resend. Treating every write as doubtful would cover that, but would
also accept a store that shows writes early. The line is 25 ms, since a node commits both copies only
after 100 ms or more.

## What went wrong

The first version (e1ab639) sometimes printed zeros for most latencies. It looked up histograms with
`computeIfAbsent` while iterating over the same `HashMap`; with exactly 13 entries that grows the table
even for a key that is present, and the iteration silently ends. A step with no recorded query would
also have passed the latency goal. It now fails it, and a test merges tallies of every size up to 50.

## The generator's cost

Against a server that only counts lines, on a heavily shared machine, 7 million rows a second took
2.7 cores and 50,000 queries a second took 2.3.
