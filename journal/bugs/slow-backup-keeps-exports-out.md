# A slow backup of many parts kept every export out

**Found by** a reading of the fixes of slow exports.

**How it showed.** In the simulation, an export got "did not begin the export in time".

**Cause.** A backup's cursors are never dropped, and could take all the room for scans.

**Fix.** They stop half of the exports' share short of that limit. Dropping them would not do: a part repeats its section's rows, so a slow one might never end.

**Cost.** A small node reads about 40 tiles for backups at once, and not 50. The other parts wait.

**Test.** `SlowBackupTest` fails without the fix.
