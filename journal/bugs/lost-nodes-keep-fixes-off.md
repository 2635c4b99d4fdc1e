# Lost nodes kept an upgrade's fixes off

**Found by** an independent test of the operator's tools.

**How it showed.** A node that still ran 0.5.0 was lost together with a tile. Every running node had 0.5.1, yet `accept-loss` dropped 5,000 writes that were in the buffer.

**Cause.** The feature level waited for every node in the map, and one that holds a lost tile stays there until the loss is accepted.

**Fix.** A node that is given up does not hold the level back while readings are lost, nor if it was being drained. Any other absent node still does, so that an upgrade can be undone until it is whole.

**Cost.** If such a node returns on 0.5.0, it stops until it is upgraded.

**Test.** `UpgradeTest.aGivenUpNodeHoldsItBackUnlessItIsDrainedOrReadingsAreLost` failed before.
