# Nodes took their cuts from a member that had none

**Found by** reading, in an independent test of the core. The simulation then showed it.

**How it showed.** Of seven nodes, one member was cut off from the other two, but not from the rest. Writes took 435 ms at the median for as long as that lasted, and 339 were refused in its first 5 s.
With a member whose links were merely slow, a writer learned of its commits most of a second late.

**Cause.** A node outside the ledger left its parent only if that did not answer pings. Its tiles and its stream then learned cuts only from its own fresh-cut rounds, every 0.6 s.

**Fix.** A voter without a leader tells its subscribers so (`Leaderless`), and they take the next parent at once. A node also leaves a parent that has not sent a cut which it has known for a whole renewal.
A leaf moves only among its three relays, so an overload sends nobody to the voters. Voters that are down come last.

The second rule alone failed: a lost member fetches cuts from those who ask it, and passes them on in lumps, so it never looks far behind.

**Cost.** One new message, which 0.4.0 ignores. In an election, nodes get entries from two parents for a second.

**Tests.** `DistantMachineTest.aMemberThatIsCutOffFromTheOthersHoldsUpNoWrite` and `clientsThatWaitForEachReplyAreNotRefused`.
