# One skipped row refused a whole export

**Found by** an independent test of the commands.

**How it showed.** An unlisted name in the last row gave status 1, and nothing stored.

**Cause.** The seal saw only good rows.

**Fix.** As for [the killed export](killed-export-with-tags-passes.md).

**Cost.** None.

**Tests.** `TaggedExportTest.aSkippedRowIsTheOnlyOneLeftOut`, seen to fail without the fix.
