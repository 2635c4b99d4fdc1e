# Behind the shipped nginx, a paused node took a third of the requests

**Found by** an independent test of the operator's tools.

**How it showed.** With clients that wait 15 s, 150 of 450 requests got no reply, for as long as the pause lasted.

**Cause.** The node's kernel still accepts connections, and nginx waited 60 s for a reply. It counts no failure when the client gives up first.

**Fix.** It waits 8 s, since a node replies within 5. Watches, exports and backups keep the 60 s in a location of their own, as does the last resort, which `bootstrap` takes.
At first a watch of posted regions counted as a change, and so broke off after 8 s; an independent test found that.

[Clients that give up within 8 s, and other posted queries](nginx-keeps-paused-node-for-brief-clients.md), were mended later.

**Test.** `ProxyTest.theExamplePassesOverANodeThatStaysSilent`, which ran out of time before, and `butItWaitsLongerForAStream`.
