# A suspended node gave 409 for a stored write

**Found by** an independent test on real nodes.

**How it showed.** The write got 409, and all its rows counted.

**Cause.** The writer had forgotten the first sending, and refused the repeat. By the gateway's clock it would still have remembered.

**Fix.** No refusal rules out a copy that was sent twice.

**Cost.** A few more replies have an `earliest_cut`.

**Test.** `DeliveriesTest.theRefusalOfARepeatDoesNotRuleOutTheFirstSending`, which fails without the fix. The script holds.
