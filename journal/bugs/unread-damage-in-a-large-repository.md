# A backup does not find all damage in a large repository

**Found by** an independent test of the stated limits. It is what is left of [an earlier bug](backup-builds-on-damaged-object.md).

**Why no cheap fix exists.** Take any byte that a backup does not read. A flip of it changes no listing, size, time or stored checksum, so the backup sees just what it would see of a sound repository. To exit with 1 in every damaged case it must read every byte.
Parity would mend more of what is found, and find nothing sooner.

**Why it does not read all.** At 35 billion readings a day and [14.2 bytes](../incremental-backups.md) each, `--keep 400d` is about 200 TB, or 2.3 GB a second around the clock. Nightly backups would never end, which loses more than late notice does.
`backup --full` and `restore --dry-run` read it all for those who can afford that.

**What was done.** That argument is about notice, and the loss is now rarer. If `--keep` outlasts a retention, a backup also reads the objects whose readings the cluster will drop within two more gaps like the last one, and mends them.
With 30 days of retention, an object's one turn came on its 15th day on average, and later damage was for good. It is now also read on its last two nights, which costs two nights' worth of reading.
Damage after that is still found late, and cannot be mended. Parity was not built, since it finds nothing sooner.
`anObjectIsReadOutOfTurnJustBeforeTheClusterDropsItsReadings` was seen to fail without this.

**Test.** Since 0.6.0 this is a stated limit. `BackupFaultsTest` checks the share that a backup reads, and that the shares come round to every object.
