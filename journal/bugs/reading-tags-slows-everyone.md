# A flood of requests for tags held every write for seconds

**Found by** an independent test of limits.

**How it showed.** With 993 datasets and 2,500 connections that asked for one dataset's tags, another client's writes took 2.2 s.

**Cause.** Each request opened an export of no boxes on the main loop, which built a map of all datasets' births. So did each list of datasets, and each write that got 400.

**Fix.** The births are kept with the listing, and all requests that come before a round begins share its one order. One that comes after it has begun waits for the next, so each catalog is as fresh as before.

**Cost.** Those writes now took 86 ms. Requests that share an order share its deadline.

**Tests.** `SharedGatewayTest.aFloodOfRequestsForTheCatalogBuildsFewOfThem`, which counted 1,000 on 0.6.0, and the next test for freshness.
