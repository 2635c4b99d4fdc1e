# The batching writer dropped erased readings in silence

**Found by** an independent test of the clients.

**How it showed.** 100 corrections were added before their erasure was lifted. `close()` returned, none was stored, and `onRejected` heard of none.

**Cause.** `BatchSender` read a reply's `errors` and `expired`, and not `erased`, which is only a count.

**A first fix** sent a batch again in halves until each part was of one kind. I had priced one erased row among 1,000, at 20 requests. An independent test erased a depot's box, which took a tenth of the feed: 20,000 readings then needed 16,940 requests and 54 s, for 20 and 1 s.

**Fix.** The reply has `erased_rows`, a bit for each row. The same feed takes 20 requests. Halving is left for nodes that have yet to be upgraded.

**Cost.** A writer with the default listener now throws at the next flush, as it does for expired readings.

**Tests.** `BatchWriterTest.exactlyTheErasedReadingsAreReportedAmongAllOtherKinds`, seen to fail on 0.6.0, and `regressions/erased-rows-stall-the-writer.py`.
