# Behind a slow link, a returning node fetched the same bytes for ever

**Found by** an independent test of disks and links.

**How it showed.** A node behind 20 Mbit/s lacked 10 MB. After two minutes it had been sent 274 MB, and was not ready.

**Cause.** Calls for pages of the buffer and of a tile's files gave up after one second, threw the late reply away, and asked again. The repeats kept the queue long, so every reply was late.

**Fix.** `peer.BulkCalls` gives up when nothing moves. A reply to an earlier call starts the wait afresh. The wait is twice what the peer's pages have lately taken, late ones included, and doubles
after four time-outs in a row, up to 30 s. A peer that answers no probe still gets one second. It serves the buffer's repair, copies, the pulls of replicas that are catching up, and the pages of exports
and hand-overs. A copy renews its offer while it waits, with a request for no bytes, which 0.4.0 understands. After a slow reply, repairs and pulls try the next source.

Pulls for a replica that has caught up keep their second, since queries wait for them and late slices count.

**What failed.** Forgetting the learnt time at each time-out, so that a lost message costs less. With pages of 14 s from two sources, the repeats then filled the link again.
The first version also let a catching-up replica wait a second for a dead source, which refused three times the queries in the drill of crashing workers, and let an export's page outlast its 5 s.
Those pulls now leave a silent peer at once, and an export's page has 4.2 s in all.

**Cost.** After a slow page, a message that is lost on the way to a live peer is noticed later, by up to 30 s. A page that takes longer than that is still asked for again.
An export or a hand-over still breaks if one page takes over 4.2 s.

**Test.** `SlowLinkTest`, for copies and the buffer. The real node was healthy after 27 s and 23 MB.
