# A split number went unnoticed before a zone, or if the value was missing

**Found by** an independent test of [an earlier fix](comma-beside-a-field-shifts-the-row.md).

**How it showed.** With `tz=`, `2026-01-05T08:00:00,250Z` gave the sensor `250Z`, or a time that was an hour early. 0.5.0 has that too.
Under `sensor,time,accuracy,lat,lon,value,note`, the row `a,T,3,5,52.5,13.4,NA,` was stored at latitude 5. That row had been refused before the earlier fix.

**Cause.** `SplitNumbers` took no zone after a clock's fraction. And it saw a second meaning only if every field could be read in it, which a row with no value cannot.

**Fix.** A zone may end a clock's second half. The older rule is back beside the newer one: halves that end in the position or the value count if a number follows.

**Cost.** Sound rows such as `a,T,7,47,52.5,13.4,` under `sensor,time,satellites,value,lat,lon` need `decimal=point` again, and the message says so.

**Not chosen.** The manual said that an empty cell can stand only for a tag, while one under a name of the header stands for any field. The manual was changed, since `08:00:00,250,,` under `time,value,note` would else be stored with the value 250.
So the sound row `1767600000,17,52.5,13.4,47.5,,` under `time,sensor,lat,lon,value,note` still needs `decimal=point`.

**What is left.** A row whose split lies further from the position and the value, and which also lacks a needed field. `3,5,34.2,52.5,13.4,NA,` has the shape of a sound row with the note `NA`. `aSplitNumberShiftsNoRowThatLacksItsValue` is expected to fail.

**Test.** `SavedFilesTest.evenIfAZoneFollowsOrTheValueIsMissing`, whose six cases were seen to fail without the fix. The script holds.
