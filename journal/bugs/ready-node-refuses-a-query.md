# A node that was ready refused a query

**Found by** `RetentionIT` on a busy machine: straight after `/readyz` had said 200, a query got 503, "this node is catching up". By its code, 0.6.0 has it too.

**Cause,** by reading. Readiness and the gateway's opening each look by their own timers whether the tiles have caught up. So a node could be ready up to 50 ms before it took requests, and longer when its loop was late.

**Fix.** A node says that it is ready, or serves, only while its gateway is open.

**Test.** `regressions/ready-node-refuses-a-query.py`. It is a weak one: without the fix, one start in 60 showed the bug, so one run in three. No seed of the simulation did, of 400 on one node and 100 on three. There the tiles are probably level long before the ledger has a leader.
