# A restore gave readings an older cluster's tags

**Found by** an independent test of backups.

**How it showed.** The cluster had 1,000 trucks, and its restored backup 1,000 cars.

**Cause.** Both series' rows went in one write, or in writes that ran at once.

**Fix.** An hour of a tagged dataset is loaded in layers, the newest series and backup first, and each is acknowledged before the next. A stored reading keeps its tags.

**Cost.** The writes in flight drain between the layers of such an hour. That was not timed.

**Tests.** `RepositoryIT.theNewestClustersTagsWin`. It fails on 0.5.0. The script holds.
