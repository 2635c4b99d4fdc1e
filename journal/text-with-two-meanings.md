# Text with two meanings

Six known issues asked the parser to treat two inputs differently though they have the same bytes. A parser sees only bytes and options,
so no program can. They are now limits, which [the manual's rules](../docs/loading.md#rules) state. `T` stands for any valid time.

For the first four, one meaning stores a wrong reading or loses one, so we refuse, and name the option by which the sender says which is meant.
For the last two, refusing would refuse ordinary files, so they load, and gzip is the remedy.

## `lone-western-offset-refused`

`2024-07-05 18:07-05:00` is 23:07 UTC in Chicago's spelling. It is also a shift from 18:07 to 05:00, which starts at 16:07 UTC in Berlin.
Other rows do not settle it: any number of shifts may end at 05:00. Release 0.4.1 took 13 starts for proof, and so stored 13 night shifts hours off.
It also refused a day of 1,500 stations, whose first 10,000 rows were all of the night. Any threshold has both faults.

Rule 6 refuses it. `time_format=yyyy-MM-dd HH:mmXXX` loads it, and so does a `tz` with that offset, under which both meanings are one instant.
The script `western-offset-refused`, which 0.4.1 passed, had 300 such rows. They are also 300 shifts, so they now need the option too.
Test: `TwoMeaningsTest.aWesternOffsetWithNoSecondsMayBeANightShift`.

## `list-note-before-a-field-refused`

    sensor,time,lat,lon,value,note
    st-2,1709625600,52.5,13.4,47.5,"counts
    1,2,3,4,5,6"

This is one row with a note of two lines. With `time_unit=s` it is also two good rows, whose notes are `"counts` and `6"`.
With the note before the value, the second meaning is two rows of which the lower gives its value to the upper.
Whether the hidden line is a good row cannot decide it, since a bad row must be reported too, and its value must not move.

Rule 2 refuses it. `quotes=rfc4180` gives one row, and `quotes=none` two. The script `good-row-with-list-note-refused`, which 0.4.1 passed,
differed only in that its second line would be a bad row, and now needs the option too. Test: `aNoteWithTwoWideLinesMayBeTwoRows`.

## `optional-cells-refused`

Under `columns=sensor,time,lat,lon,value`, the line `17,T,52.5,13.4,47.518,T,52.6,13.5,12` is a trip with the value 47.518 and four optional cells.
It is also what `cat` makes of the value 47.5 and a row of the sensor 18. The width of other rows does not tell, since cells that are optional may be missing from all of them.

Rule 3 refuses it, and a last `,...` in `columns=` loads it. Test: `furtherCellsMayBeASecondRow`.

## `comment-like-a-short-row-refused`

`#started,T,60` is a comment. It is also a row of the sensor `#started` at latitude 60, cut short. Sensors such as `#17` are real, and no list of words tells them from comments.

Rule 4 makes it a bad row. `skip=1` passes over it, and so does a blank after the `#`. Test: `aCommentWithCellsMayBeACutRow`.

## `short-export-imports-cut`

An export's header and first five rows are a file that anyone could have typed. The seal lies in the order of rows, and five rows have only 120 orders,
so refusing a sealed order would refuse one ordinary file in 120. One row has no order at all, and exports before 0.4.1 have no seal.
A mark above the header would help only later exports, and other programs would no longer read them as plain CSV.

Rule 7 states it. `CutExportTest.aPartOfTheOpeningRowsLoadsUnlessItIsGzipped` asserts that the part loads, and that the gzipped export is refused when cut at any byte.

## `cut-export-hides-in-joined-input`

With no header between them, the rows of a second export fill the count of a cut one. [An earlier entry](bugs/joined-exports-misjudged.md) gives a cut export
and an export with a row taken out on purpose that have the same text. A prototype that refused 2,072 of 2,090 cut ones also refused 1,887 of 1,900 edited ones.

The manual says to import each file by itself, or to gzip them. `aPartHidesBeforeAnExportWithNoHeaderUnlessItIsGzipped` asserts that the joined text loads,
that the part alone is refused, and that a gzipped part of any length is refused before a whole export.
