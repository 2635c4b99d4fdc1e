# A slow repair was called off again and again

**Found by** simulation seed -8087080, and then on real nodes by an independent test of the core.

**How it showed.** A tile stayed on two machines after a third was lost, and the status had no warning. The new node's copy broke off at the same byte every 8 s. A drain hung in the same way.

**Cause.** [This round's deadline for copies](copies-sent-where-they-cannot-go.md) called off a late one if the tile had over three replicas, of which three stayed, taking that for a sign that another copy had come through.
But a reader, or a copy for a drain, may share a machine with another replica. The next plan then asked for the same copy, from its start.

**Fix.** A late copy is called off only if three replicas are able to serve, and no incoming node would spread them further. Otherwise it goes on, and another node may try beside it.

**Two regressions.** An independent test found that a late copy to a third zone then put the tile on every other node, one helper after another. A tile with over three replicas now gets a helper only by the same rule.
And an incoming node that had lost its room was never called off, so a lost replica could not be dropped. It is, once it says that a copy does not fit. Its free bytes alone would count a copy under way twice, and bring the first bug back on a tight disk.

**Tests.** `SlowCopyTest.oneThatIsLateForAThirdZonePutsTheTileOnOnlyOneMoreNode` and the next, `DrainTest.aSlowCopyToAThirdMachineIsNotCalledOff`, `SimulationTest.aCrowdsTileGetsItsCopyAfterAMachineIsLost`, and `known-issues/late-repair-is-cancelled-for-ever.py` on real nodes.

**Since 0.5.0** these fixes are replaced by [closing the tile](../closing-a-tile-to-copy-it.md).
