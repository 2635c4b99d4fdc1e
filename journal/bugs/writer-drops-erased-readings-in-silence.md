# The batching writer dropped erased readings in silence

**Found by** an independent test of the clients.

**How it showed.** 100 corrections were added before their erasure was lifted. `close()` returned, none was stored, and `onRejected` heard of none.

**Cause.** `BatchSender` read a reply's `errors` and `expired`, and not `erased`, which is only a count.

**Fix.** A batch that has both stored and erased rows is sent again in halves, until each part is of one kind. Both halves are always sent: working one out by subtraction would name the wrong rows if an erasure began or was lifted between two requests. Having the reply name the rows was turned down, since rows have lost their line numbers by the time that the gateway filters them.

**Cost.** One erased row among 1,000 costs about 20 more requests, with 2,000 rows that count once. A writer with the default listener now throws at the next flush, as it does for expired readings.

**Tests.** `BatchWriterTest.exactlyTheErasedReadingsAreReportedAmongAllOtherKinds`, seen to fail on 0.6.0.
