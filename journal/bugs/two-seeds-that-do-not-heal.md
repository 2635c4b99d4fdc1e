# Two seeds that do not heal

**Found by** [the last sweep of fresh seeds](../the-last-checks-of-0.4.1.md). Both fail in the same way at 63eb7a20. Neither lost a reading or gave a wrong answer.

| seed | seen |
| --- | --- |
| 8081002 | After a clone, a partition and a crash, the status was clean, but cut 30 of one tile was synced on only two machines at cut 31. Whether the node or the check is at fault is not known |
| -8087080 | A minute after a machine was given up, a tile's copy to a new node had not ended. Its three healthy replicas were on two machines, and the status had no warning |

**Not traced, and no fix was tried.**

**Tests.** `SimulationTest.aHealedClusterHasThreeCopiesAfterAClone` and `aCrowdsTileGetsItsCopyAfterAMachineIsLost`, which are expected to fail. A change to a protocol changes what a seed does, so their passing would prove no fix.
