# A critical alert called a serving pair unavailable

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** A restarted pair serves while it checks its files, but neither node is ready. On those metrics `GridfoldClusterUnavailable` fired, with "No node can serve".

**Cause.** The alert read `gridfold_ready`, which no longer means that a node serves.

**Fix.** It also reads the new `gridfold_serving`. Changing the old gauge instead would have parted it from `/readyz`, and silenced `GridfoldNodeNotReady` while a last copy is at stake.

**Cost.** One more series for each node.

**Tests.** A case in `deploy/alerts-test.yml` and two assertions in `PairTest.aRestartedPairServesAtOnceAndIsReadyOnceItHasCheckedItsFiles` failed before.
