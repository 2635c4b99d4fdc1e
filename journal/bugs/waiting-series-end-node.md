# Series that waited for their bodies ended a node

**Found by** an independent test of questions.

**How it showed.** 800 POSTs of 10,000 windows, whose bodies came late, ran a node of 512m out of heap.

**Cause.** The windows, 450 KB a request, were made from the URL and leased only after the body had come.

**Fix.** They are checked at the head, dropped, and made again after the body. That costs a second parse.

**Test.** `known-issues/waiting-series-end-node.py`, which CI runs.
