# One large watch stopped a node's writes, exports and backups

**Found by** an independent test of the clients.

**How it showed.** While a watch of 28,000 road segments was open on a `512m` node, every write of 10,000 rows and every export got 429.

**Cause.** Watches may keep half of the memory for requests, but a lone one was exempt, and kept up to all of it. It also kept the lease for its body as received, which is garbage by then.

**Fix.** A lone watch may keep three quarters, and past that gets 413. The received body's lease is given back once it is parsed.
Holding it to the half would have refused 50,000 short segments at `1g`.

**Cost.** A watch that needs between three quarters and all of that memory is refused. It worked before, at the price of the node's writes.

**Test.** `RequestMemoryTest.theLargestWatchLeavesRoomForWritesAndExports`.
