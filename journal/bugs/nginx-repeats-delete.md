# A deletion behind nginx ran twice

**Found by** an independent test of the shipped proxy file, with one node paused.

**How it showed.** nginx timed out on the paused node, sent the `DELETE` to another, and gave 200. When the first node woke, it ran its copy, and erased the readings that had been acknowledged since.

**Cause.** nginx holds back only `POST` from a second attempt. And a node ran whatever it read, unless the client had sent `Gridfold-Admin-Cut`.

**Fix,** on both sides.

- `deploy/nginx.conf` sends `PUT` and `DELETE` to the next node only while `$upstream_bytes_sent` is 0. Plain `proxy_next_upstream off` would have failed them on a node that is merely down.
- `ledger.Stalls` notices that the main loop has stood still. For the next 5 s, a change with no header is judged as if it named the last admin cut from before the stall, so the
  existing checks refuse it if it has been overtaken, with 503. This also keeps a waiting write from bringing a deleted dataset back.

The first version spared a node that had yet to get a fresh cut, and an independent test lost readings by pausing one during its start. Until that cut, a change now counts as older than every command.
It also kept its oldest cut for as long as stalls followed each other, so each stall now has 5 s of running time of its own.

| option | why not |
| --- | --- |
| refuse every change after a stall | fails writes that nothing has overtaken |
| judge a request by the last reply on its connection | a pooled connection that has been idle would be refused with no fault |
| notice the stall in the HTTP threads | misses the requests that the node had already read |

**Cost.** For 5 s after a stall, new changes with no header get 503 too, if a command has overtaken the stall.

**What no fix can reach.** A request that the network or a proxy holds up looks new. Only the header guards against that.

**Tests.** `ProxyTest.theExampleNeverRepeatsAChangeThatHasReachedANode`, and the tests of `AdminCommandsTest` whose requests lie at a paused node.
