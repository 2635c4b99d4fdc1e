# A feed sank after a stall, though its clients obeyed Retry-After

**Found by** an independent study of overload, with `feed-sinks-after-a-stall.py`.

**How it showed.** 400 senders offered 55 to 70% of the limit, and stalled for 45 s. The stored rows then sank to under a third of the limit, and the backlog grew. Answers stayed exact.

**Cause.** `FeedFronts` followed the quickest sender, and gave least to whoever was furthest behind. Their rows then came so far out of order that each cost nearly three times as much.

**Fix.** An overloaded flow takes its writes oldest first. [The order of admission](../the-order-of-admission.md) has the options and the runs. Clients that scramble their order can still sink a feed.

**Cost.** The whole feed stays stale while it catches up, and its quickest senders get more 429s.

**Tests.** `OrderedSendersTest.afterAStallTheyCatchUpInStepAtNearlyTheLimit`, in which the senders were over 50 s apart without the fix, and `TurnsTest`.
