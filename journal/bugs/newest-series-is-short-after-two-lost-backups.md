# After two lost backups, the newest series lacked the older readings

**Found by** an independent test of [the fix for one lost backup and older folders](newest-series-lacks-readings-after-lost-backup.md).

**How it showed.** Two increments in a row lost their manifests and the copies, or one that had mended an object did. After the next backup, a restore of the newest series gave 30 of 1,030 readings, with status 0. A plain restore was whole.

**Cause.** Parts that continue no series are taken in as one of their own, and the next increment went on from that.

**Fix.** A backup that takes in such a series is full. **Cost:** that one backup's time and room. No independent test has tried this fix.

**Test.** `LostBackupsTest.soIsOneAfterLostOnesThatContinueNoSeries` fails without the fix. The case of the mended object has no test.
