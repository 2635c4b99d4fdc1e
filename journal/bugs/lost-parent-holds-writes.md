# A node kept a lost parent for up to a second

**Found by** an independent test of real nodes, several to a machine. In 2 of 12 runs, writes got 429 when a machine with two nodes was cut off just after a drain. Its record was not kept.

**How it showed.** In the simulation, with seven nodes on four machines, no write was acknowledged for up to 1.1 s though the leader was sound. **No write got 429 there**, in about 140 runs
of five shapes of cluster, so this cause is likely and not proved. A writer declares overload once it has waited for tiles for a second.

**Cause.** A node outside the ledger takes its cuts from a member. It probed that member at one renewal, and left it only at the next, half a second later. The lost machine's other node
held a second replica of the same tile, so that tile had no majority meanwhile, and every writer waited for it. The drain only placed the tiles so.

**Fix.** A sixth of a second after each renewal, a node leaves a parent that has neither answered nor been followed by any cut. The longest waits fell from 1,055 and 1,112 ms to 721 and 872.
With links of 20 ms each way and the simulation's small credits, where the median is already 0.4 s, they are still 1.1 to 1.4 s, and nothing is refused.

On real nodes with this fix, seven on four machines, a machine with a member and a second node was paused just after a drain, 12 times. All 1,637 writes to the others got 200.
That was a pause and not a partition, under a light feed, and it was not run without the fix.

**Cost.** No message in a sound cluster. While a parent is that silent and no cut comes, one more subscription for each renewal.

**Test.** `DistantMachineTest.aMachineWithTwoNodesThatIsCutOffAfterADrainHoldsNoWriteForASecond`.
