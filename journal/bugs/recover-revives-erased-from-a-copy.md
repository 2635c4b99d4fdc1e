# `recover` brought erased readings back from an unfinished copy

**Found by** an independent test of erasing.

**How it showed.** A node died while it copied a tile. The others erased, lifted and corrected. All three folders together gave up to 41,944 erased readings.

**Cause.** Files with no manifest have no cut, so their matches of a lifted erasure might have been corrections, and were kept. The same held for a damaged manifest. An old folder from before a forgotten erasure could not be filtered at all.

**Fix.** Such files are read last, and only if the others do not hold the whole dataset. Then they are saved and named. The map remembers the last drop that it has forgotten. See [the decision](../erasures-in-doubt.md#files-that-cannot-be-filtered).

**Cost.** One number for each dataset that has forgotten an erasure. It travels in a field that snapshots already had.

**Test.** `RecoveredErasuresTest.filesThatCannotBeFilteredAreReadOnlyIfTheyMayBeTheLastCopy`.
