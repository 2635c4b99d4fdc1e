# Reports with no row ended the ingest

**Found by** an independent test of the fixes of input.

**How it showed.** 120 records with a title and a header counted as bad, and the ingest exited with 1.

**Cause.** Any record with no row and a line that was passed over was bad, even if its header had been found.

**Fix.** The parser says whether it found the columns (`Parsed.hasColumns`), and such a record is just empty. One whose every line `--skip` covers is still bad.

**Test.** `KafkaDatasetsIT.aReportWithATitleAndAHeaderNeedsNoRow`, seen to fail without the fix. The case that first showed the bug now passes.
