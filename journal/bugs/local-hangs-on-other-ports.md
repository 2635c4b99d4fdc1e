# `local` never served again on other ports, once two members were not founders

**Found by** an independent test of the operator's procedures.

**How it showed.** After two founders had been replaced as members, `local` on another `--port`, or with more `--nodes`, waited without end.

**Cause.** `local` gives each node only the founders' addresses, and [no node passed an address on](members-lose-each-other.md) before there was a leader.

**Fix.** The founders now pass the members' addresses on. `local` itself is unchanged, and the manual's rule that moved members must be given each other is gone.

**Test.** `MovedMembersTest.aWholeClusterMoves`.
