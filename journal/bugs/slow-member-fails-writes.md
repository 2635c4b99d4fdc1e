# A slow member cost single writes

**Found by** an independent test with delaying proxies between the nodes.

**How it showed.** One member's links had a second of delay each way. Clients that waited for each reply got a 503 now and then, from the sound nodes.

**Cause.** A gateway left a slow stream when a later batch overtook, or when the stream had committed nothing for 1.4 s. A lone client sends no later batch, and other gateways kept the stream moving.

**Fix.** After 1.4 s the batch also leaves if the gateway's last commit on another machine was four times as quick, or if it knows of none and has no batch elsewhere.
One that has only asked for credit leaves after 0.7 s. Without that, a few writes still failed where the sound links had 50 ms of delay, or the machine had two writers.
Two cases of `DistantMachineTest` showed that when an unrelated task shifted the schedule: a batch kept asking the slow machine for credit, and got 429 after a denial that took 2.1 s, or 503 after a grant that took 1 s.
Twice in place of four times made batches leave streams that were no slower than the rest: `NewLayersTest`'s starved nodes fell under their feed on 3 seeds of 12, against none.
So where sound commits take 350 to 700 ms, a batch leaves only after 2.8 s. `DistantMachineTest` passes with four, on its own seeds; others were not tried.
A batch that moves avoids the machine that it has left, also after a refusal of credit. It had often drawn the same stream again.

**What is left.** While a leader whose links have grown slow still leads, sound nodes' writes can be refused: one or two were in 18 seeds of 30. In one seed of 142, one timed out over ten seconds after the delay began.
That was [mended later](slow-leader-refuses-writes.md).

**Cost.** Such a write takes 1.4 s, and has an `earliest_cut`. Where every commit takes over 1.4 s, a lone client's batch is sometimes stored twice, and still counts once.

**Test.** `DistantMachineTest.clientsThatWaitForEachReplyAreNotRefused`.
