# A resumed restore refused hours that it had loaded

**Found by** an independent test of the fixes of restores.

**How it showed.** After `--from now-1d --merge`, whole hours got 503 until they were loaded anew. So they did after `--as NAME --merge`. No release has it.

**Cause.** A merge marked all its times if any object was new. A note listed only the objects that lay wholly within its times, so one that straddled them was always new. A restore with `--as` leaves no note.

**Fix.** A merge marks only the times that are new. A note has the wanted times of each straddling object.
A mark also names its run's `--to`, so a run with the same `--from` and sources knows without a note that those times are either loaded or still marked.

**Cost.** Notes are a little longer. A run with `--as` and another `--from` or a later backup is another restore, and marks all its times.

**Later.** These notes told what was asked for, which gave wrong answers. [Notes of what was loaded](restore-after-giving-up-answers-in-part.md) have replaced them.

**Test.** `UnfinishedRestoreIT.aResumedRestoreClosesNothingAgainAndHoldsUpNoImport`, seen to fail without the fix, and `ArchiveTest.aMergeAddsOnlyTheTimesThatNoRestoreHasLoaded`. The script holds.
