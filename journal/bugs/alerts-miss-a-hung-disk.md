# No shipped alert noticed a hung disk

**Found by** an independent test of the operator's tools, with a real Prometheus.

**How it showed.** A member's syncs under `intake` hung for 320 s. The status named it, but no alert was pending.

**Cause.** The rule for slow disks sees only syncs that have ended.

**Fix.** The check behind that warning now counts in `gridfold_disk_hung_checks_total`, and `GridfoldDiskHangs` fires on it.

**Tests.** `FailingNodeTest.aMemberWhoseTilesHangDoesNotLookWell`, and "a sync never ends" in `deploy/alerts-test.yml`.
