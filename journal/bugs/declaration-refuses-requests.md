# Sound nodes refused requests when tags changed

**Found by** a record of clients' requests.

**How it showed.** Queries with a `where`, and writes, got 503 if a declaration overtook them.

**Cause.** A request is read with the tags that its node knows. If a fresh cut shows others, it must be read again, and that was left to the client.

**Fix.** `http.KeptRequest` keeps the endpoint and the body, and the node serves the request anew. If the first try may have stored its rows, the reply names that cut as the earliest, and no 4xx is given.

| attempt | result |
| --- | --- |
| only writes that had surely stored nothing | 3 of 402 requests still got 503 |
| refuse a write that is in doubt and skips rows with the same exception | an independent test found that it was served anew without end. It now gets 503, and only if the two tries took different rows |
| keep every body that its reservation covers | a node held four large writes at once, where a test asks for five |

**Cost.** A write keeps its text until it is acknowledged, while half of the memory for requests is free and its first reservation covers that. Otherwise it still gets 503, as the largest writes do.

**Tests.** `LateDeclarationTest`, whose one earlier case asserted the 503, and the script.
