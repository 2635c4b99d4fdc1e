# Large writes whose clients have given up stay queued (no harm found)

**Found by** a reading of `Exchange.hangUp`.

**How it showed.** They do stay queued, by design: a close looks like a client that has shut its sending side and still waits, so a write is answered either way. But the queue is bounded by the memory for
requests and by the limit on writes. One node was sent each of these at once, and all the clients closed one or two seconds later.

| node | writes | stored | the same client's next large write got 200 after |
| --- | --- | --- | --- |
| `1g` | 400 of 150,000 rows, in gzip | 2 | 4.5 s |
| `4g` | 1,500 of 75,000 rows, in gzip | 24 | 4.3 s |
| `4g` | 300 of 75,000 rows, plain | 21 | 3.3 s |

The rest were refused with 429, and so was that client until then. A write with no reply may count at any later cut, so no promise was broken, and nothing was changed.
Clients that keep giving up and sending again were not tried.
