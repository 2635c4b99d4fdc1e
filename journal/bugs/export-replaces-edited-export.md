# `export -o` replaced an export that had been edited

**Found by** an independent test of the fix for [other files](export-replaces-other-files.md).

**How it showed.** An export with a corrected value, an added row or its end cut off was replaced with status 0.

**Cause.** `ExportText.isExport` shows a change of spelling, and no change of readings.

**Fix.** The seal now also orders up to 12 rows at the export's end by a checksum of all rows, and `ExportSeal.Check` verifies that. A file that opens as an export and fails the check needs `--overwrite`.
A file with no seal at all may be an export of 0.4.0, which a nightly job must go on replacing, or one whose first rows were edited. It is replaced, but kept under another name.

| other way | why not |
| --- | --- |
| a checksum in an extended attribute, or in the file's time | a copy, a checkout or `curl` leaves none, so unchanged exports would be refused or pile up |
| refusing every file with no seal | a job of 0.4.0 would fail every night after the upgrade |

**Short exports** needed [a further fix](short-export-loses-an-edit.md). With k closing rows an edit passes once in k! times, unless it also disturbs the other parts of the seal. There are 12 from 24 to 32 readings and from 45 on, but only one at 1, 13 and 34, and none at 12 and 33.

**Cost.** A node hashes each exported row and copies each page once more. It holds 13 rows back until the end.

**Tests.** `CutExportTest.aChangeToAnyRowShows` and `SafeCommandsIT.anExportLosesNoEditOfAnEarlierOne`.
