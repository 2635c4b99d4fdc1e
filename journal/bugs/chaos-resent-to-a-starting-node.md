# `chaos` flooded a starting node with repeated writes

**Found by** an independent check of [the excuse for old connections](../tests-that-proved-too-little.md).

**How it showed.** In a run with `ChaosIT`'s options, one node got 12,833 writes, and the others under 4,000. One batch was refused 375 times, over ten seconds.

**Cause.** A write is sent again at once after an old connection's 503. But a node that has started and has no confirmed cut yet gives that same reply on every connection.

**Fix.** It is sent again only while its node is ready. In a longer run with the same faults, no batch was then refused over 36 times by one node. The checker is unchanged, and excuses no more than before.
That run broke `refusals-take-five-seconds-at-most` five times at a node that was cut off, on a machine with six times as much work as cores. The cause was not looked for.

**Test.** None but those runs.
