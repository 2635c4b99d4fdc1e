# A split number further from a field shifted the row

**Found by** independent tests of [an earlier fix](comma-in-another-column-shifts-the-row.md).

**How it showed.** Under `sensor,time,accuracy,height,lat,lon,value,note`, the row `a,T,3,5,34.2,52.5,13.4,47.5,` was stored at latitude 34.2. A heading, a sensor and an empty value were shifted likewise. 0.5.0 has it too.

**Cause.** `SplitNumbers` knew a list of neighbours: a split had to be in or just before the position or the value.

**Fix.** It now asks whether a row that runs past its header has a second meaning. It has if any two cells may be the halves of a number, and every field to their right could be in a later cell.
So a row still loads if its last column is a needed field, or if a shift would put text into the value or a small number into the time. The rule of 0.5.0 for halves in the position or the value stays.

**Not chosen.** Counting cells alone would refuse every row that ends in a comma, which the manual of 0.5.0 allows. Refusing any whole number that is followed by digits would refuse `08:00:00,47,` under `time,value`.

**Cost.** More sound rows need `decimal=point`, and the message says so. They run past the header or `columns=`, have two whole numbers side by side, and have a number or nothing after their last field.
The general reader copies the cells after such a pair, which was not timed. Plain rows are read as before.

**What is left.** Two kinds of spoilt row have the shape of a sound one that ends in a comma, so refusing them refuses ordinary files.
One has its comma in text: `Ulm, west,34.2,52.5,13.4,47.5,` is also a town, a district and a last column of numbers. The other also lacks its last, needed field: `08:00:00,250,` under `time,value`.
`aCommaInTextShiftsNoRow` is expected to fail.

**Test.** `SavedFilesTest.orThoseOfAColumnFurtherAway` and `orThoseOfATimeInSeconds`, whose ten cases were seen to fail without the fix. `aRowWithOneMeaningMayEndInAComma` guards sound rows. The script holds.
