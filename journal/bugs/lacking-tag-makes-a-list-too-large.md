# A tag that the rows lacked made a list's body too large

**Found by** an independent test of [the input's fixes](../where-a-field-comes-from.md), which brought it in. No release has it.

**How it showed.** 50,000 rows with one value each, for 16 datasets of which one had a tag, got 413 from a node of 512m.

**Cause.** Such rows wait for their outer object's end, and each kept its fields once for every dataset: about 1,570 bytes.

**Fix.** A waiting row keeps nothing for a further dataset that it has no key for. Such a row is now counted at about 230 bytes.

**Cost.** None. A row with all 16 values is as large as before, but storing its readings is counted at more still: six times 28 bytes and the sensor, for each.

**Test.** `FieldSourcesTest.aWaitingRowTakesNoRoomForTheDatasetsThatItHasNothingFor`, seen to fail without the fix.
