# One reading from a wrong clock made every later backup impossible to restore

**Found by** two independent tests, of the operator's tools and of the clients, with a faked clock.

**How it showed.** `backup` and `restore --dry-run` exited with 0. `restore` then stopped for good at "over 24 hours ahead of the clock", and never sent the rest of the file.
The same held for `recover`'s file, for a node whose clock is behind, and for `export | import`.

**Cause.** Readings that a cluster had acknowledged went back in as new input, and were judged by the present clock.

**Fix.** `StoredReadings`: a write whose `Content-Type` is `text/csv; readings=stored` may have any time up to the year 9999. `restore` sends that, and so does `import` for an export that has its
[seal](export-full-disk-imports.md). All other writes keep the guard, and so does every write with a narrowed token, since no retention would reach such readings.
A dry run now also fails where the restore would for another reason: when every reading is past its retention, or the datasets would pass their limit.

| tried | why not |
| --- | --- |
| a query parameter | 0.4.0 nodes refuse unknown ones, so new commands would fail during an upgrade. They ignore a parameter of the media type |
| lifting the guard for any file with the export's header and spelling of times | that is what JavaScript writes, so ordinary files would lose the guard |
| sending pages of the backup as they are | a second input format with checks of its own, and exports would still need CSV |

**What is left.** An export of under 33 readings, or one from before 0.4.1, is byte for byte an ordinary file. If it has such a reading, `import` refuses it and names `--future`, which loads it.

**Tests.** `EveryReadingComesBackIT` takes 30,000 drawn readings, over all legal sensors, times, places and values, through a restore, each export format, an import and a backup.
`ScopeTest.aNarrowedTokenIsAlwaysHeldToTheClock`. `SafeCommandsIT.anOldBackupsOwnRetentionIsAnnouncedAndCanBeLeftOut`.
