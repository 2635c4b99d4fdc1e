# A storm of late rows had its tiles handed over

**Found by** a profile of the storm on one node, which showed exports that nobody had asked for.

**How it showed.** The tiles went from 12 to 14 and then to 16. Each time, queries took up to 6 s and hundreds got 429. On three nodes the lag reached 10 s.

**Cause.** The storm's tiles were heavy, and their rows were in no order. So `TakeOver` began their pieces at the rows' median time, as it does for an import of history.
That was ten minutes ago. All the live and late rows since then were exported, added and built again on every replica, while the cores were at their busiest.

**Fix.** Rows of the last hour beside a live feed are a backlog. An open tile is then divided from just ahead of the feed, and a closed one not at all.

**Cost.** Such a backlog stays on the nodes that have its tiles, however large the cluster is. An open tile is still divided, which does nothing for the backlog: the storm leaves 18 tiles.

**Test.** `RetilerTest.aBacklogBesideALiveFeedHasNoRowsHandedOver`, and `butAnImportOfHistoryHas` for the other side. [The storm's runs](../a-backlogs-rows.md) have the figures.
