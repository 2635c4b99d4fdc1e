# The drain of a lone founder never ended

**Found by** two independent tests of the operator's tools.

**How it showed.** A cluster that began as one node had grown to four. `gridfold drain` of the founder waited for good at "0 tiles left", which invites deleting the only ledger.

**Cause.** A lone founder keeps its ledger to itself, since with an empty disk it would found another. The check of a drain only counted nodes and machines.

**Fix.** The drain is refused, with the way out: backup and restore into a cluster of three founders.

**Test.** `DrainTest.theOnlyMemberOfTheLedgerCannotBeDrained`.
