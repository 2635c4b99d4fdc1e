# A killed export with tags passed for whole

**Found by** an independent test of the commands.

**How it showed.** With `--on-error skip` and an unlisted name among the opening rows, a tenth of an export was imported with
status 0.

**Cause.** The seal saw only good rows, and `WholeInput` knew no header with tags.

**Fix.** A row that is bad only for its tags stays in its place for the seal (`Input.streamForSeal`). The rule for the last line
holds if the further columns are declared tags, or the input is sealed. Holding every header with further columns to it would have
refused ordinary files.

**Cost.** A CSV file that is spelt as a tagged export needs a last line end if its last cell is empty, or it is piped.

**Tests.** `TaggedExportTest.aSkippedRowHidesNoBreak` and `aKilledExportIsRefusedThoughItsRowsWereChanged`, seen to fail without
the fix.
