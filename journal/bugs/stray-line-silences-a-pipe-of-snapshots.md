# With `--rows`, a stray first line still silenced a pipe

**Found by** an independent test of [the fix for other pipes](stray-first-line-silences-a-pipe.md). 0.6.0 has it too.

**How it showed.** A feed of snapshots was joined amid one. It stored 0 of 30 rows, and at SIGTERM said "dropped none". So did an open array under a misspelt `--rows`.

**Cause.** The earlier fix tried formats whose lines stand alone, but outer objects are one stream of JSON, which cannot go on after a syntax error. And the stop knew only of rows that a parser had counted.

**Fix.** If a pipe's start gives no reading, but does from a later line that begins with `{`, the lines above that are bad rows and never reach the parser. A stop after a failed read, or amid an outer object that has shown no array, says that it dropped input which it could not count.

**Not chosen.** A parser for each line would refuse snapshots that span lines.

**Cost.** The reading must come within the first 16 KiB. Past that the import ends with its fault, as before.

**Test.** `LivePipeTest.aLineAboveTheFirstSnapshotIsABadRow`, `aFeedOfSnapshotsMayBeJoinedAmidOne` and `aStopOwnsUpToInputWhoseRowsCannotBeCounted`, each seen to fail without the fix.
