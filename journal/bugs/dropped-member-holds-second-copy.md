# A dropped member could hold a write's second copy

**Found by** [an attack on the pair's argument](../a-ledger-of-two.md#an-attack-on-the-argument), and then staged in the simulation.

**How it showed.** The ledger was a pair, A and B. The dropped X still heard A, B missed a chunk, and the write was acknowledged on A and X. X vanished and A was emptied, which a pair is promised to bear. Queries got 503.

**Cause.** A chunk counted on any two machines. But the pair's promise counts X's machine as at fault until it votes again.

**Fix.** `ClusterMap.dependable`, for chunks and for trims of the buffer. Where the replicas include both machines of a pair, only those count. A node that is down never counts, which covers the moment before the drop.

Replicas that do not include both machines count as before. A larger cluster passes through a pair when it replaces a lost voter, and its other streams must not wait for that.

**Cost.** A write that only one of the pair can store gets 503, until the other can or the third votes again. So does one whose second copy is on a node that the leader takes for down.

**Tests.** `KnownOutagesTest.aPairBearsAnEmptyDiskThoughTheDroppedMemberTookAWrite` and `PairTest.aDroppedVotersCopyDoesNotCountUntilItVotesAgain`. The first used to insist that the write be acknowledged, and
then took away both nodes that could have it, which no fix can pass. It now sends the write once, and fails as before without the fix.
