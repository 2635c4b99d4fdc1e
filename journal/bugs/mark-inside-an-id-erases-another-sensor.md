# A byte-order mark inside an id erased another sensor

**Found by** an independent test of the fixes of erasing. 0.6.0 has it too.

**How it showed.** `--sensors-file` had an id with U+FEFF in it, and the sensor without that character was erased.

**Cause.** The reader of small text files took out every such mark.

**Fix.** For ids only the mark at the file's start goes. A line with another may be an id, or the seam of two joined files, so it is refused unless it matches a reading, like one with blanks at its ends.

**Cost.** Marked files that were joined must lose their later marks. Settings and tokens are read as before.

**Test.** `ErasureRulesIT.aFilesLinesAreIdsAsTheyStandAndADoubtfulOneIsRefused` has two more lines, and was seen to fail without the fix.
