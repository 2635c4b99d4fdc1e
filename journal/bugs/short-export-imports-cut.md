# A part of an export of up to 32 readings imported as whole

**Found by** an independent test of [the seal](export-full-disk-imports.md).

**How it showed.** The first 20 rows of an export of 30 imported with status 0.

**Cause.** The seal took 32 rows to say "export" and name the last row, so a shorter export had none.

**Fix.** A short export seeds the order of its 12 opening rows with its number of rows. `import` tries those 21 seeds too, and counts. A count does not show lost digits in the last row, so such CSV must have
its last line end. The other formats close each row themselves.

**Where no fix is possible.** The text of an export is documented, and its only freedom is the order of its rows. The header and one row are a whole export of one reading, and a file that anybody may write.
A mark in the order of k rows would refuse one in k! ordinary files, and exports of 0.4.0, which have no mark at all. A cut inside such a row leaves an ordinary file with no last line end, which must load.
Only another text, such as a mark in the header, could cover every cut, and it would break the programs that read exports of 0.4.0.

**Cost.** An ordinary file now passes for an export once in 22 million. A short export from which a row past the twelfth was taken needs `--partial`.

**Tests.** `CutExportTest.noPartOfAShortExportPassesForTheWhole` and `shortExportsMayBeJoinedAndAddedTo`.
