# The largest writes ended a node of 512m

**Found by** `LargeWritesIT`, which failed about one run in ten, and then by an independent stress test with ids of 64 bytes.

**How it showed.** Writes of 130,000 rows through each of three nodes ended one with `OutOfMemoryError`, here after 68 s.

**Cause.** Several holders were in no account. In the dump of that run, with large arrays rounded up to the collector's regions:

| holder | MiB |
| --- | --- |
| hand-overs' pins, of which 45 were old tables of sensors | 56 |
| old versions | 18 |
| a frame that was arriving, of which every peer could have one | 11 |
| the buffer's newest chunk, which stayed after its sync | 10 |
| the hashes of the rows that hand-overs had passed on | 10 |

**Fix.**

- A version lists its arrays (`HeapArrays`), so that a holder is charged for those that no later version has. Tables of sensors count with their rounding.
- Old versions get what is left of the tails' share. Past that the oldest go early, though not within a quarter second.
- Pins count from their start; see [slow exports](slow-exports-end-nodes.md). Their excess, and the tails of hand-overs, come out of the tails' share.
- The frames of all peers have one room. A socket whose frame does not fit is left unread. A frame that stalls for half a second while others wait is dropped.
- The buffer forgets an outsize chunk once it is synced. A small gateway reads smaller sections, and so keeps fewer hashes.

**Not built.** Making new cuts wait for old versions would have held every query for up to two seconds. Charging each pin for its whole version would have spilled rows that the store still holds.
The copies of a write at each stage are as before: one outsize item each, 75 MiB in the largest dump after the fix, where the shares for requests, peers and queues have 101.

**Checked.** The script held for its 150 s. The most in use after a full collection was 205 MiB of 256, soft references included. Six nodes with a writer each held for 100 s, with at most 140.

**Cost.** While memory is short, a query that reaches a replica late starts again at a newer cut. Outsize messages reach a node one at a time. Each kept version's arrays are listed once. None of this was timed.

**Tests.** `HeldRowsTest`, `HeapSoakIT`, `FrameDecoderTest.anOutsizeFrameWaitsUntilThatOfAnotherPeer`.
