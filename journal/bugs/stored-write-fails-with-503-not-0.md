# A failed write of the Java client was stored, though not called in doubt

**Found by** an independent test of the clients.

**How it showed.** Two nodes of three were paused until the retries ran out. The write failed with status 503, and was then in every answer.

**Cause.** `Caller.write` marked a failure as in doubt only if its last reply was a 4xx.

**Fix.** It does so whenever any attempt may count. `lastStatus()` still gives the 503.

**Cost.** None.

**Tests.** `GridfoldTest.norWith503`, seen to fail on 0.6.0. `aWriteIsRetriedUntilTheClusterRecoversOrTimeIsUp` compared the old message, and compares the new one whole.
