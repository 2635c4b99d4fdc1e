# Once a retention was lengthened, a restore failed sound writes

**Found by** an independent test of the leads that a review had listed.

**How it showed.** Beside a merge, 4 to 6 of about 370 writes got 409 or 503.

**Cause.** `Reopenings` took any command on a dataset that had a fallen horizon for a new fall.

**Fix.** It keeps each dataset as the last command left it, and counts only a new drop. That holds for declarations too.

**Cost.** None.

**Test.** `ReopeningsTest.onlyTheCommandThatLetsAHorizonFallReopensItsDataset`.
