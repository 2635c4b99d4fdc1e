# Amid an upgrade, one wrong clock became the cluster's time

**Found by** an independent test of the upgrade.

**How it showed.** One member of each release restarted with the third away, the newer with its clock two days behind. Both answered for that `now`, and skipped good rows.

**Cause.** A voter of 0.5.1 told its kept time even if it had agreed on none. One of 0.5.0 took that for an agreed time, and told it back.

**Fix.** Below feature level 2 a voter tells only an agreed time.

**Test.** `UpgradedClockTest` fails without the fix.
