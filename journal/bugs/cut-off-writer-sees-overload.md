# A node that had been cut off refused writes once it was ready

**Found by** `chaos`, on three machines. The simulation then showed it, in 7 of 9 partitions of a leader or of 26 s.

**How it showed.** Up to 14 writes got a 429 that blamed their rate, just after the node was ready again.

**Cause.** Its stream's writer got no credit back, and took its standing queue for overload. Its own gateway believed that, and kept the limit until a later word.

**Fix.** A writer that no other machine has answered for half a second counts no time. A tile that is only behind still answers.

**Cost.** Where every answer takes over half a second, overload is declared later. While the other node of a pair restarts, writes now wait, as in an election, where they got an early refusal. Those of the last 3 s are then stored.

**Test.** `WriteCreditTest.aNodeThatWasCutOffSeesNoOverloadAndRefusesNothingOnceItIsReady`.
