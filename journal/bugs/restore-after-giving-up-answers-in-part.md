# A restore that follows a given-up one answers from what it has so far

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of repeated restores.

**How it showed.** A restore broke off, was given up, and was later run with `--merge`. Meanwhile queries got 200 with 40,000 and then 50,000 of 600,000 readings.

**Cause.** `AskedTimes` takes times that were given up to need no mark. With `--as` or a file, that came with the fix for repeated restores.

**To try.** Drop the restore's note when it is given up.

**Test.** `known-issues/restore-after-giving-up-answers-in-part.py`, which is expected to fail.
