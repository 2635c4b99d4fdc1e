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

**A failed attempt at the first case.** A prototype refused a short export only if its closing rows were out of order, and a whole, unchanged export began inside its count and ended past it. That spares corrected values and earlier openings.
It was tried on exports of 14 to 32 readings, each followed by one of 45 with no header. All of these inputs load today:

| the first export | inputs | refused by the prototype |
| --- | --- | --- |
| whole | 190 | 0 |
| with a row corrected | 1,900 | 0 |
| cut | 2,090 | 2,072 |
| with a row in the middle taken out on purpose | 1,900 | 1,887 |

The last line is why it was not kept, and no rule can tell it from the one above, since the texts may be equal. Let reading n be that of `CutExportTest.rows`, but with the time 1,700,000,000,000 + n ms and the value 1.

| input | its readings, in order |
| --- | --- |
| the export of 0 to 13, with 13 taken out | 5 10 1 4 2 11 6 3 9 7 8 0 ~~13~~ 12 |
| the export of those that are left and 15, cut before its last line | 5 10 1 4 2 11 6 3 9 7 8 0 12 ~~15~~ |

Alone or before a CSV header, both are refused and need `--partial`. Joined with no header, both load, so a fix must newly refuse an edited export.

The other two cases have such twins too. A part that is followed by an export with its last row is also a whole export from which some rows were taken, and to which others were added before and after the last.
Rows with no seal and then a part are also an export of 0.4.0, from a store that was given those rows and then the `head` of a sealed export, and returns them in that order.
