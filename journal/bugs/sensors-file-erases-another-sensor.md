# `erase --sensors-file` trimmed ids, and so erased another sensor

**Found by** an independent test of reports and their ids.

**How it showed.** A file listed `VAN417` with the two blanks that its feed gives it. That sensor stayed, and its namesake without blanks was erased for good. A line in CSV's quotes, or with the `'` of an export, erased nothing. All exited with 0.

**Cause.** `EraseCommand` stripped each line. It counted only up to 100 ids, and gave only their total.

**Fix.** A line is an id as it stands. All ids are counted in one `POST .../sensors`, and those with no reading are named before the question. A line with blanks at its ends, a quote or a guard is refused unless it matches a reading.

Reading the file as CSV was weighed, and would change an id that really starts with a quote. Refusing only if the bare id has readings was written first. But a driver who is only in the backups has none in either form, so a stray blank would have left that driver there.

**Cost.** A file with stray blanks, which worked, is now refused. So is a padded id with no reading, unless it is given with `--sensor`.

**Test.** `ErasureRulesIT.aFilesLinesAreIdsAsTheyStandAndADoubtfulOneIsRefused`, which also has files that are not UTF-8.
