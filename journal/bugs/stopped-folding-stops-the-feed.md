# Stopped folding stops the feed

**Open. No fix has been tried.**

**Found by** [the `backlog` drill](../one-wait-and-one-budget.md#real-processes): with 784,000 rows unfolded, writes stalled for 1.5 s and 36 were refused.

**Cause.** A replica gives no credit back once its unfolded rows near their share of the heap, though the intake buffer has room.

**Test.** The script, which needs a quiet machine and has not been run since. It was `merge-lag-refuses-queries`, and was wrongly listed as holding. That name now stops the merge workers for 30 s, which is an easier trial and has not been run either.
