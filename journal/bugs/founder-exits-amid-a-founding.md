# An emptied founder exits if its old cluster calls amid the founding (open)

**Found by** reading, and then shown in the simulation: in 37 of 40 runs of three founders with the call within 0.4 s of `bootstrap`, and in none of 40 with a lone founder.

**How it showed.** A founder exits, saying that its folder belongs to one cluster and its ledger to another. The old cluster's node and its folder are unharmed.

**Cause.** A node with an empty folder takes the first cluster id that it hears. Once all founders have said that they know of none, the founding goes on and draws another.

**Not fixed.** Both ways out were judged by reading to be worse than the exit, which hits only a cluster that should not be founded.

| option | why not |
| --- | --- |
| Take the new ledger's id instead | The view may already hold entries of the old cluster, and would mix the two |
| A founder that has said that it knows of no cluster ignores the old one for a while | A script that repeats `bootstrap` would keep it deaf, and found a second cluster beside running nodes |

**Test.** `FoundingTest.noFounderExitsIfItsOldClusterCallsAmidTheFounding`, which is expected to fail.
