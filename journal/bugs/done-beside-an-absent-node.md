# An erasure was done while a node that had the driver was merely down

**Found by** an independent test of erasing.

**How it showed.** With no feed and one node paused, an erasure was `done` in seconds. That node's segment still had the id.

**Cause.** `Erasing.awaited` asked only the nodes that were up. The promised wait was a side effect of an untrimmed buffer.

**Fix.** `done` waits for every node that is not given up. The drop still does not, so the readings leave the answers as soon as before.

**Cost.** `done` comes up to `give-up` later, as the manual always said.

**Test.** `ErasuresTest.aNodeThatIsDownPutsOffDoneButNotTheDrop`.
