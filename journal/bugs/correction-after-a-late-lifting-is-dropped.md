# A correction after a late lifting got 200, and was dropped

**Found by** an independent test of the changes to erasing and recovery.

**How it showed.** An erasure of 31 days was lifted, and its dataset had a newer one. A correction went to a member that paused for under a second. 8 of 10 were counted as `erased`, and not stored.

**Cause.** A gateway knew its rules by the highest cut among them. The entry after the lifting forgot the erasure, so that number fell back to what it had been. A node that took both entries at once saw no change.

**Fix.** The number is now the cut of the last change, which never returns. An erasure is also [kept for a month after its lifting](../erasures-in-doubt.md#a-late-lifting).

**Cost.** A node that takes a snapshot filters its waiting batches once more. A node of 0.6.0 is safe only under a newer leader.

**Test.** `ErasuresTest.aGatewayThatHearsOfALiftingOnlyOnceItIsForgottenDropsNoCorrection`.
