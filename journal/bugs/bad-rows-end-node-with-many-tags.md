# With many tagged datasets, a burst of bad rows ended a node

**Found by** an independent stress test.

**How it showed.** With 1,000 tagged datasets, 300 writes of one bad row ended a node of 512m. So did requests for tags, or for the list of datasets.

**Cause.** Each built its own catalog, parsing every dataset's tags, and a timer kept that for seconds. The list was printed on the event loop, with no lease.

**Fix.** All who ask of one map share its `Listing`. One sweep replaces the timers. Tags that are in use are not parsed again, which also spares each tile its copy.
The list and a backup's first frame lease what printing them takes, and a long list is printed on a pool.

**Cost.** `GET /v1/datasets` can get 429. An export that cannot open is refused up to 50 ms later.

**Tests.** `SharedCatalogTest`, `HeapSoakIT`, `FairnessTest.theListOfDatasetsIsNotPrintedWithoutALease`. The test of a reply with no lease had used that list, and now uses as long a reply of `may-stop`.
