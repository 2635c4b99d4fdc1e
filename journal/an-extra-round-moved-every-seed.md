# An extra round moved every seed

## The problem

The first fix of [a 428 for a given admin cut](bugs/given-admin-cut-gets-428.md) had each node start a round after each admin command. Every simulated cluster creates a dataset, so every test drew other delays from then on. Seven that had passed then failed, and each was traced.

| test | what the trace showed | done |
| --- | --- | --- |
| `SimulationTest`, seed 269 | [A trim counted on a dropped replica](bugs/a-trim-counts-on-a-dropped-replica.md) | fixed |
| `LastCopyTest`, two cases | The scene had five streams, and assumed three | the scene was mended, and independently checked |
| `WriteCreditTest.itDoesIfNoCheckpointKeepsTheDiskToItself`, seed 13 of 100 | With syncs of 150 ms that take turns, the leader heard from no majority for 300 ms and stepped down. 424 writes got 503 during the elections | **not fixed.** It is the known issue of slow disks |
| `WriteCreditTest.theRestartedOneOfAPairCostsNoWriteWhileItCatchesUp` | The last write just missed a beat of 20 ms, and so took 29 ms for a limit of 20 | **not changed.** The test depends on the beat's phase, and should be replaced |
| `FailingNodeTest.butNotOneThatIsRestartedAFewTimes` | Four restarts fitted into the 7 s, and the last came 11 s after the leader began to count. The founding itself seems to count as a brief start | **not fixed** |
| `CollapsesTest.smallNodesTakeNewTilesUnnoticed`, one seed of 20 | Not traced: 284 queries failed | **not fixed.** It is the known issue of new tiles on small nodes |

## The options

| for the 428 | cost | with a node of 0.6.0 in the cluster |
| --- | --- | --- |
| Give only confirmed cuts, and start a round on every node | 1,000 rounds for each command on 1,000 nodes, idle ones too | that node's cuts still get 428 |
| The same, with the round only when a client asks | A client gets an outdated cut for up to a second after each command | the same |
| **The node that is named a later cut waits for it, for up to a second** | A cut from a lost history gets its 428 a second later | mended |

The last is the better design, and was chosen. It also gives the simulation its old timing, under which those tests pass unchanged. **That was a reason to look for it, and it mends none of the four weaknesses.** They will show again with the next change to a cluster's usual messages.

## One that turned sooner

`aLateFeedAfterAFloodCostsNoQuery` turned with [the sharing of large reads](large-reads-by-token.md), from a p99 under 200 ms to 283. Of the seeds that were tried, 0.6.0 missed one in six, and the new code four in nine. With [the order of admission](the-order-of-admission.md) its own seed passes, but two of three missed. Since [some rows pass out of turn](bugs/small-sender-waits-for-a-backlog.md) those three pass, which is likelier chance than margin.
