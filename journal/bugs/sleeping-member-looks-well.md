# A member whose disk had been full looked well before it voted again

**Found by** an independent test of disks, once, and then staged in the simulation.

**How it showed.** After room was made, the status was clean, but the member's vote did not count. The next fault stopped all writes.

**Cause.** A full disk puts a member to sleep, and it then starts again and must hear from both others. Its heartbeats went by what it had last stored.

**Fix.** A voter says that it has its share of the ledger only while it is awake and settled. After `down` the status shows it as `catching_up`, and names it in a warning. It stays ready, since it serves.

**Test.** `LooksWellTest.aMemberWhoseDiskWasFullIsNotUpUntilItVotesAgain`.

## A lead beside it that is no bug

A node that falls behind the buffer in a long pause is unready when it wakes, and ready again before it has copied its tiles. It then serves from the other replicas, even if the next node is stopped, and the status does not count
its copies as healthy. That is all that `/readyz` and the guarantees say. `LooksWellTest.aNodeThatFellBehindInAPauseHasNoHealthyCopy` holds it to that.
