# In joined exports, a tiny one hid the next one's seal

**Found by** an independent test of [the seal](export-full-disk-imports.md).

**How it showed.** Behind an export of one reading, 5 of 40 whole exports were refused as broken, and 9 of 10 that were cut passed.

**Cause.** The opening rows were looked for only at the input's start and at a sealed export's end. One row in front either hid them, or rose with them by chance and shifted the naming rows.

**Fix.** In CSV each repeated header begins a new search, and ends what is above it. NDJSON has no headers, so there an opening may come up to 11 rows late, all that are found are followed, and the first to end counts.
A search at every row would refuse most ordinary files of 20 million rows.

**Cost.** An ordinary NDJSON file passes for an export once in two million. There, an export behind 12 or more rows with no seal is still not checked.

**Tests.** `CutExportTest.aTinyExportHidesNoSealBehindIt` and `eachHeaderMayBeginAnExport`.

**Still open.** Reading gave the lead, and cuts at every line and every seventh byte, beside five kinds of other export, showed where it holds. CSV with its headers always refused the part, and so did one part alone with no header.
With no header between them (NDJSON, tables, or CSV through `tail -n +2`) a part passes in three cases: it is of a short export, and the next one's rows fill its count; the next one holds its last row; or it follows rows with no seal.
All three need a search for openings at every row. That was rejected again: a store gives rows back in the order of their import, so a whole export may hold an earlier one's opening, and would be refused.
Checking a short export's closing rows would refuse one with a corrected value. The script `cut-export-hides-in-joined-input` shows the first case.
