# A node that was older than its cluster called that a bug

**Found by** reading.

**How it showed.** It stopped with "upgrade this node. This is a bug. Start it again".

**Cause.** `Feature.checkKnown` threw an exception that `StopReason` did not know.

**Fix.** It throws `OutdatedReleaseException`, whose advice is to start the cluster's release. A node of 0.5.0 keeps the old words.

**Tests.** `StopReasonTest.aNodeThatIsOlderThanItsClusterIsNoBug`, seen to fail without the fix, and `UpgradeTest.aNodeThatIsOlderThanItsClusterStops`.
