# `export -o` replaced a user's own file

**Found by** two independent tests, of loading and of the clients.

**How it showed.** Any file that began with the usual header, or with the key `sensor`, was replaced without `--overwrite`. And `backup` said that it replaced a file before it refused to.

**Cause.** An earlier export was told by its first bytes. The notice was printed before the backup's catalog had been compared.

**Fix.** `ExportText.isExport` reads the file's readings, prints them as an export would, and compares every byte, so the file can hold nothing else. It stops at the first difference.
The notice comes just before the rename.

**Cost.** Replacing an earlier export reads it once. `--overwrite` skips that.

**Tests.** `CutExportTest.onlyWhatAnExportWroteCountsAsOne`; `SafeCommandsIT.anExportFollowsItsNameAndSparesOtherFiles` and `aBackupClearsLeftoversAndSparesTheOnlyCopy`.
