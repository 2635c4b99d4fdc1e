# A loss amid a growth was named twelve tiles at a time

**Found by** an independent test of the operator's tools.

**How it showed.** A founder's disk was lost before its 30 tiles were copied. The loss named 12, and the founder exited when started empty.

**Cause.** A tile or stream with one holder was taken for a lone node's, which stops by itself. So it was lost only once it had an incoming replica, and copies that could never end kept each node's six turns.

**Fix.** Only a cluster of one node is lone (`ClusterMap.isLone`). A tile that is gone loses its empty incoming replicas and gets no more, so it holds up no other repair.

**Cost.** None.

**Tests.** `LastCopyTest.aLossAmidAGrowthIsNamedWhole`. On 0.5.0 it names 12, or the founder stops.
