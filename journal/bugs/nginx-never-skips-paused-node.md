# Behind the shipped nginx, a paused node took a third of the requests

**Found by** an independent test of the operator's tools.

**How it showed.** With clients that wait 15 s, 150 of 450 requests got no reply, for as long as the pause lasted.

**Cause.** The node's kernel still accepts connections, and nginx waited 60 s for a reply. It counts no failure when the client gives up first.

**Fix.** It waits 8 s, since a node replies within 5. Watches, exports and backups keep the 60 s in a location of their own, as does the last resort, which `bootstrap` takes.

**Test.** `ProxyTest.theExamplePassesOverANodeThatStaysSilent`, which ran out of time before.
