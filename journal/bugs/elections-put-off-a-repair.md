# Each election puts off giving up a dead node

This bug is open.

**Found by** an independent test of five nodes under faults.

**How it showed.** One replica was killed, and the leader was paused for 2 s, at two thirds of `give-up` apart. After four times `give-up` the node was only down, and its tile had two copies. With the same pauses of a follower it was given up in time. No reading was lost, and no answer was wrong.

**Cause.** `Membership.health` goes by `LastHeartbeats.silentNanos`. That object lasts one term, and starts each node's silence at zero. By reading, `CrashLoop` starts again with each term too.

**Fix.** None has been tried. `Absences` outlives a term, and could note since when the map has shown a node as down.
Its clock would have to stand still while this node is paused or has no leader, or the end of an outage would give up nodes that are about to return. That changes when repairs begin, so the seeded suites must be run with it.

**Test.** `GivingUpTest.electionsDoNotPutOffGivingUpADeadNode` is expected to fail, and `aDeadNodeIsGivenUpThoughAFollowerStalls` is its control. The script shows it on real nodes.
