# 0.3.1 could not read the tiles after a partial upgrade

**Found by** comparing the manual with the code, and shown on real nodes.

**How it showed.** Three nodes of four were upgraded, so the new features stayed off. When all went back to 0.3.1, it served no readings.

**Cause.** Old hours were regrouped into segments of format 4 whatever the feature level.

**Fix.** Regrouping waits for level 1, which 0.4.0 has too. A folder in which 0.4.0 has already regrouped an hour stays unreadable to 0.3.1, and the changelog now says so.

**Cost.** Long windows over old hours are slower until the last node is upgraded.

**Test.** `RegroupingTest.nothingIsWrittenInTheNewFormatUntilThatIsAllowed`. A simulated cluster is founded at level 1, so the step from the ledger to the store was checked only
on real nodes, by `known-issues/going-back-a-release.py`, which needs a build of 0.3.1.
That script waited for a regrouping. With the fix one comes only once the absent node has been forgotten, when the upgrade is rightly over, so it failed. It now waits 130 s at most.
