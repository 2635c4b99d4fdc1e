# The status's table showed a pair before a restart was safe

**Found by** an independent test of the core, whose script counted the members in the status.

**How it showed.** With one node of three gone, another was restarted as soon as the table showed two members. Nothing was served until the third returned.

**Cause.** Raft drops a voter about a second before the fresh-cut rounds do. The table showed only those that count in both, which is the careful side only for a node that is up.

**Fix.** A member that is away is shown until the rounds have dropped it too. It costs nothing.

**Test.** `StatusWarningsTest.aMemberThatIsAwayIsShownUntilRoundsHaveDroppedItToo`.
