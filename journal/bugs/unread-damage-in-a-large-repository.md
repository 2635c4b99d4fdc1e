# Open: a backup does not find all damage in a large repository

**Found by** an independent test of the stated limits. It is what is left of [an earlier bug](backup-builds-on-damaged-object.md).

**Why no cheap fix exists.** Take any byte that a backup does not read. A flip of it changes no listing, size, time or stored checksum, so the backup sees just what it would see of a sound repository. To exit with 1 in every damaged case it must read every byte.
Parity would mend more of what is found, and find nothing sooner.

**Why it does not read all.** At 35 billion readings a day and [14.2 bytes](../incremental-backups.md) each, `--keep 400d` is about 200 TB, or 2.3 GB a second around the clock. Nightly backups would never end, which loses more than late notice does.
`backup --full` and `restore --dry-run` read it all for those who can afford that.

**Untried.** That argument is about notice, and the loss could still be made rarer. Reading each object once more just before its hour leaves the cluster, while it can be mended, would cost one night's worth. Parity would cover later damage.

**Test.** `BackupFaultsTest.oneBackupFindsAllDamageInALargeRepository` is expected to fail.
