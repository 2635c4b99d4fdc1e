# Writes past the limit

**Problem.** A feed of 3 million readings a second got about 1 million, queries failed meanwhile, and
joins and drains brought 429s at the usual load.

All runs are single ones on three virtual machines, each node pinned to four cores, with 2,000 queries a
second. One machine was clearly slower than the others, and the three stored 2 to 2.5 million a second at
best. The store changed between the runs, so small differences mean nothing.

## Why throughput falls

- **A refused write comes back out of order.** Recent segments then overlap in time, and each row is
  sought in all of them. That search took over a third of a node, against about 4% for rows in order.
- **The leader's hold limited no rate.** It held chunks back for three ticks in four, and all of them
  went out in the fourth. The slowest node fell 10 s behind.
- **The load generator collapsed by itself.** A write's 2 s included its wait for a connection, so with
  thousands outstanding they expired unsent, and idle nodes acknowledged nothing. Since 0e62728 the time
  starts when it is sent.

## Options

| server | client's time-out | offered | acknowledged, million/s | queries missed | query p99, ms |
| --- | --- | --- | --- | --- | --- |
| two windows, halved at 600 ms (d218743) | 2 s with its wait | 3 | 1.38 | 78 | 1,430 |
| one window of 0.5 s (bbf0adb) | the same | 3 | 0.2-1.0 after 15 s | 169 | 300-6,000 |
| one window of 1.25 s (f95ba4a, without the pace) | 30 s | 3 | 1.9 | 3,336 | over 6,000 |
| and paced cuts (ae0534f) | 30 s | 3 | 1.3-1.9 | 0 | 130-240 |
| the same | 2 s with its wait | 2.5 | **about 0.1 after 20 s** | 466 | 30-6,000 |
| and 0.2 s while clients hang up (9bf752c) | 2 s with its wait | 3 | 1.18 | 1 | 461 |
| the same | 2 s | 2.5, then 3 | 2.06, then 1.7 | 0, then 84 | 549, 700 |

The wrong guess was that waiting always beats refusing. It does for a client that bounds what it has in
flight: a preload had no 429 any more, and took 1.8-2.7 million a second. But the writes of a client that
hangs up were stored and sent again, which was worse than before. So the window follows the clients'
patience. Throughput still sags past the limit, and 3 million were not held on these machines.

Serving fresh rows before late ones was not built. It needs each refused body parsed.

## One window or two

A second window, between the gateway and the prefixes, was removed in bbf0adb. Three nodes did not miss
it, but 306 gateways flooded their writers, and 76ffb8b has them ask for room when in trouble. Since
then, a bulk load on a cold cluster got some 503s in its first 10 s in four runs of four. The cause was
not isolated.

The window used to narrow when its oldest write was slow, and to free room only in order, so one cold
prefix could close it. It now goes by the quickest write. A fourth node joined and was drained under the
full load without one retry; the earlier run, which had TLS and smaller machines, had 3,400 and 122 refusals.

## The cost before the store

At 2 million a second, parsing took 7% of a node, HTTP 5%, the bulk connections 5% and the main loop 10%.
So the byte scanner of [reading input](reading-input.md), at 100 ns a row against 209, would save about
3%, and was again left out. The log's copies and decoding a whole body as one string made a fifth of all
allocation; bd73d0b reuses a buffer and streams bodies over 16 KiB (345 to 209 ns a row on a busy
machine, 228 to 187 at best).

50,000 requests a second of 8 rows were held on about 6 cores, with an acknowledgement p99 of 47 and 60 ms
after 45 s of warm-up. The profile is flat, and its largest parts are the kernel's. Nothing was changed.
