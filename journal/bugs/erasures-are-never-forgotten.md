# While erasures kept coming, none was forgotten

**Found by** following a lead from a review of the code.

**How it showed.** With a new erasure during every pass, 19 lifted ones of 10,000 sensors outlived their 30 days, and the next got 413.

**Cause.** `Erasing.plan` forgot only while no pass was open or due.

**Fix.** It tries to forget first. An open pass keeps its own demands, since only those that are done can go. It costs one look through the demands at each tick of a pass, as it did between passes.

**Test.** `ErasuresTest.anOldErasureIsForgottenWhileAnotherIsPending`.
