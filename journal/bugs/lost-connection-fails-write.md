# One silent connection held a write for minutes, and then failed it

**Found by** an independent test of the fix for [slow links](import-slow-link.md).

**How it showed.** A connection dropped all bytes while its node lived. A write of 12,000 readings failed after 270 seconds, and had been sent once. 0.4.0 sent it again after 15.

**Cause.** An attempt went on for as long as its body might lie in buffers, and by then `retryWritesFor` had passed.

**Fix.** A client cannot tell a lost connection from a buffer that drains slowly, so it does not choose: the attempt stays open, and a copy goes beside it once nothing has moved for 30 seconds,
or for twice the time of the last answered request. Each further copy waits twice as long. Only one call of a client sends copies at a time, so a full link gets one more request and not twice as many.

A shorter time-out that doubles was not built: requests that are given up still drain from their buffers, so on a slow link each repeat adds the whole load again.

**Cost.** A lost connection costs 30 seconds, where 0.4.0 took 15. A link on which a request needs longer may carry a copy or two in vain. If three connections in a row are lost under one call, it waits for the first one's limit.

**Tests.** `SlowLinkTest.aLostConnectionOnAnUnknownLinkIsOvertaken`.
