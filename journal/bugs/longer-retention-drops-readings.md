# A longer retention dropped readings after the clocks had jumped

**Found by** reading [the rule for wrong clocks](../clocks-that-are-wrong-alike.md), and stated as a limit.

**How it showed.** All clocks jumped a year ahead, and the horizon rightly stayed behind. The retention was then lengthened from 5 to 30 days, and every reading was dropped.

**Cause.** Any command that set a retention was taken for the operator's word that the clocks are right.

**Fix.** A longer retention never raises the horizon. The same one still does, as the status advises once the clocks are checked, and so does a shorter one.

**Cost.** After a long outage, lengthening a retention no longer ends the lag.

**What is left.** Clocks that are all ahead by under an hour drop readings that much early. No node can tell that from an outage of that length. Never making up a lag would leave each outage's readings stored for that much longer, for good.

**Tests.** `RetentionTest.aLongerRetentionDropsNothingThoughAllClocksHaveJumped`.
