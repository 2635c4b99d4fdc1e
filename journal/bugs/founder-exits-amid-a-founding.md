# An emptied founder exited if its old cluster called amid the founding

**Found by** reading, and then shown in the simulation in 37 of 40 runs.

**How it showed.** It said that its folder belonged to one cluster and its ledger to another.

**Cause.** An empty node takes the first cluster id that it hears, and the founding drew another.

**Fix.** A founder that has said that it knows of no cluster takes an id only from the other founders, for 3.5 s or once the founding has begun. It tells later askers that a cluster has called, so repeating `bootstrap` cannot keep it deaf.

**What lost.** By reading: taking the new ledger's id could mix two ledgers in the view.

**Cost.** After a refused `bootstrap`, joining may take 3.5 s longer.

**What is left.** A founding that stalls for longer before that founder has begun its log. With the founders cut off from each other for 11 s, and the call at 5 s, a founder exited in 6 runs of 6. With the call in the first 3.5 s, none did in 12.
No fix was tried: a founder cannot tell a stalled founding from one that was refused, and a longer wait would only move the limit. `norIfTheFoundingHasStalledForFiveSeconds` is expected to fail.

**Test.** `FoundingTest.noFounderExitsIfItsOldClusterCallsAmidTheFounding`, which fails without the fix.
