# Sound nodes refused writes until a slow leader was replaced

**Found by** the simulation, after [the fix for a slow member](slow-member-fails-writes.md). No real nodes were tried.

**How it showed.** Every link has 50 ms of delay, and the leader's get a second more within ten. In 42 seeds of 100, clients of the two sound nodes got 503 after 3.5 s, or 429 after one.

| cause | fix |
| --- | --- |
| `SlowLeader` forgot all its slow cuts if the first was not four times as slow as the chunks. With few chunks it judged them late, and the hand-over took up to 8.6 s | it forgets only those up to the last sound one |
| A batch at the leader's own stream crosses the slow links most often. But every stream's commits pass the leader, so that one never stood out | while batches are late and no writer is full, a gateway prefers other machines' streams |
| A writer denied credit once one batch had waited a second for its cut. The gateway took it for full, and gave up early | it grants credit while over half of it is unspent |
| The heir's ballot lapsed just before its votes came. The two sound voters then split the vote for up to 3 s | an heir waits for a second ballot's time, since it has no rival |

| build | seeds with a refusal |
| --- | --- |
| before | 42 of 100, and 22 of the first 60 |
| the first fix | 19 of 60 |
| the first two | 15 of 100 |
| the first three | 6 of 100 |
| all four | none of 200 |

**What failed.** Empty cuts, which give a leader its three slow ones sooner, held up the real ones: 30 seeds of 60 with the first fix.
Letting a batch leave the leader's stream after 1.4 s, whatever other commits take, left 19 of 60, since it moves too late. Beside the second fix it changed nothing.

**Cost.** For 5 s after a late batch, the leader's machine writes no chunks unless the others are slow or full. An heir that cannot win delays the next election by about 0.2 s.

**What is left.** A leader still needs three slow cuts to hand over. So links that get that slow at once cost the writes of a few seconds, as other faults of a leader may. That was not measured.

**Tests.** `DistantMachineTest.noWriteIsRefusedUntilASlowLeaderIsReplaced`, which was expected to fail, and has two more seeds that failed without the last fix.
`SlowLeaderTest.norDoesItTakeTheSlowOnesWithItThatCameBeforeEnoughChunks`.
