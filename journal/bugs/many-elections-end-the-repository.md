# 515 elections ended a repository

**Found by** an independent test of the leads that a review had listed.

**How it showed.** After 22 minutes of elections, every backup said that the repository held another history.

**Cause.** The ledger kept its last 500 reigns, so it no longer knew who had written the last backup's cut.

**Fix.** The ledger keeps 50,000, which is 35 hours of elections on end, or a month of one a minute. Messages and folders' notes still carry the last 500 (`Chain.recent`), so no format changes, and 0.6.0 reads the longer list.

| other options | verdict |
| --- | --- |
| Each backup pins its reign in the ledger | Has no limit. But a backup would be an admin command, which outdates those of others, and it needs a feature level |
| A later reign of the same process proves the cut | Needs no change to the nodes, but fails if that process has restarted, as in a crash loop |
| Keep 400 days | The chain has no times, and no clock may decide this |

**Cost.** At worst, 1.4 MB in a snapshot and 0.8 MB in each portion of a backup. A cluster that has had under 500 leaders pays nothing.

**Test.** `ChainTest.aLedgerKnowsWhoWroteACutAfterHoursOfElections`.
