# Backups exited with 0 over a damaged object that they could have mended

**Found by** an independent test of the stated limits.

**How it showed.** After one flipped bit, eight backups exited with 0, and the restore had 2,419 of 5,000 readings.

**Cause.** Older objects were only looked for in the listing.

**Fix.** Each backup reads the next thirtieth of the older objects, and 1 GiB at least (`Scrub`). It fetches a damaged one's hour again, and exits with 1 if that cannot replace it (`Mending`).
Reading the longest unchecked first was rejected on paper: with 30 days kept, it would read each day's objects just before they expire. A seventh would read 57 nights' worth each night under `--keep 400d`.

**Cost.** That reading, which was not timed. A repository of over 1 GiB may still have unnoticed damage for up to about 30 backups. To rule that out, each would have to read it all, as `restore --dry-run` does.

**Tests.** `BackupFaultsTest.aBackupMendsWhatTheClusterStillHolds` and `anEarlierRunsDamagedPartIsFetchedAgain`. They fail on 0.5.0. `theSharesThatBackupsReadComeRoundToEveryObject` covers the turns. The script holds.
