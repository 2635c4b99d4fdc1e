# A legal write to several datasets got 503 for ever

**Found by** an independent test of limits.

**How it showed.** 10,000 rows to 16 datasets, on an idle node of 512m, got 503 in 12 tries of 12. The same six datasets never had them.

**Cause.** Each share was admitted as a write of its own, and counted the earlier ones as other flows' load.

**Fix.** `Changes.write` takes a request's parts together. The gateway judges every flow against their sum before it counts any, and so admits or refuses all. The limit of the smallest node is checked first, by the largest part. Sending the shares in turn would have needed no new call, but takes a cut for each, and still stores some of a request that it then refuses.

**That fix caused a bug,** which an independent test found. The request was judged as one outsize write, which counts for half of the account, but each share was then counted in full. So one client's history got 27% of another dataset's live writes refused. The shares now count together for what one write does (`regressions/list-write-keeps-live-writes-out.py`).

**Cost.** One overloaded dataset gets the whole request a 429, which says truly that nothing is stored.

**Tests.** `regressions/write-to-several-datasets-never-succeeds.py`, which fails on 0.6.0, and `AdmittedWritesTest.aRequestsWritesAreAdmittedOrRefusedTogether`.
