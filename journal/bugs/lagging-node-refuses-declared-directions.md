# A node that had not heard of a first declaration refused a good line

**Found by** an independent test of the Kafka ingest.

**How it showed.** `entry=N,exit=W` got 400 for its hemispheres, and 204 a moment later.

**Cause.** A refusal was confirmed only if the write or the dataset was known to have tags.

**Fix.** Every refusal of a write is confirmed. That first failed two cases of `ConnectionTest`: a body that broke off got 408 in
place of 400, since an abandoned request never hears of its check. Such a request is now refused at once.

**Cost.** A bad write costs a fresh cut, and gets 503 from a node that has no majority.

**Tests.** `LateDeclarationTest`, seen to fail without the fix.
