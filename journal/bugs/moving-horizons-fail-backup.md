# A short retention made a backup of many parts fail

**Found by** an independent test of backups.

**How it showed.** With 64 parts on a small node and a retention of a minute, all ten rounds failed.

**Cause.** A part that had to wait found its cut refused, since a horizon had moved, and made no progress. The client also repeated each such request 100 times.

**Fix.** Such a part takes a fresh cut. If the parts still differ after a second, short round, one stream of all hours closes the gap. The client no longer repeats a read that got 409.

**Cost.** The readings that were stored during that short round may be held twice.

**Tests.** `BackupFaultsTest.aBackupEndsThoughNoCutIsHeldForASecondPart`. It fails on 0.5.0. The script holds.
