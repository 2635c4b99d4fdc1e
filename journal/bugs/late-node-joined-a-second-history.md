# A late node joined a lone founder's second history

**Found by** an independent test of [the wait for other nodes](old-ledger-never-asked-the-others.md), on real nodes.

**How it showed.** A lone founder returned on an older folder. The first node to answer had missed the newest writes too, so the founder went on. The node that had them started after 60 more writes.
Nobody stopped or warned, and all three counted 500 of 1,000 acknowledged readings.

**Cause.** A start compared only the number of its newest cut with the ledger's length, and the second history had grown longer than the first. While it was shorter, the late node stopped, but not the founder.

**Fix.** Beside a lone founder, each node keeps a cut and the founder's start as of that cut in the file `lineage`. If the ledger has registered another start at or before that cut, there are two histories.
The node then tells the founder, which makes the same check, and both stop with their folders whole.

| option | why not |
| --- | --- |
| The founder remembers its length at the start, and asks whoever comes later | A node can learn later cuts from a third, so a higher cut proves nothing |
| A new field in `identity` | 0.4.0 would refuse the folder, and the file is written only when a dataset changes |
| Wait for every node | One lost node would stop the cluster at each start |

**What is left.** The founder answers from its past until that node is back, since it cannot tell it from one that is lost (`norDoesAFounderWhileTheNodeThatKnowsBetterIsAway`).
The check missed a founder that had passed the node's cut and then restarted, and a node that was only paused made none. [`History`](second-histories-of-a-lone-founder.md) has since replaced `lineage`, and covers both.

**Cost.** One small synced write a second on each other node of a lone founder, while cuts are made. Nothing with three founders.

**Tests.** `RevivalTest.itStopsOnceALateNodeShowsAnotherHistory`, and `butNotForOneThatHasOnlyMissedItsRestart`.
