# A drain of a node with no name stopped the node

**Found by** trying `/v1/nodes//may-stop` on real nodes, which gave 500, and then the drain's path on 0.4.1.

**How it showed.** `POST /v1/nodes//drain`, as a script sends when a variable is empty, ended the process that got it.

**Cause.** The router let an empty segment stand for `{name}`. A node's name refuses to be empty, and the drain made one on the main loop.

**Fix.** An empty segment matches no route, and gets 404. It costs nothing.

**Test.** `ConnectionTest` sends that path.
