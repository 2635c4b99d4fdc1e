# A node that always died before it had caught up was never given up

**Found by** reading [the fix for crash loops](crash-loop-is-never-given-up.md), and then shown in the simulation and on real nodes.

**How it showed.** Four nodes had `give-up=30s`, and copied tiles at 30 kB a second. One member lost its disk, and was then killed 18 s after each start, which was too soon for its copies.
After seven starts it still had its vote, and all three tiles had two sound copies, though the fourth node stood by. Queries and writes went on.

**Cause.** Any start that was heard for 15 s ended the count of a crash loop, whether or not the node had been of any use.

**Fix.** A start ends the count only once it has also caught up. The same run then moved the vote after 45 s, and had three sound copies after 72.
A start that has lasted 15 s is still trusted while it is heard, since a returning member needs its vote to become ready. So the node is given up only between starts.

**What is no bug.** A node that catches up after each start keeps its vote and its copies, however often it dies. Each start is then an ordinary restart: all three copies are sound again, and the others go on.

**Cost.** A node that you restart three times in a row before it has caught up, over more than `give-up`, may have its data copied elsewhere.

**Tests.** `FailingNodeTest.aReplicaThatAlwaysDiesBeforeItHasCaughtUpLosesItsCopy` failed before. `oneThatCatchesUpBetweenItsCrashesCostsNoCopyAndNoWrite` passed before too.
