# A feed that was five minutes behind stayed behind

**Found by** an independent test under load, with `late-feed-never-catches-up.py`.

**How it showed.** Queries filled two thirds of a node's one core, and all were answered. A feed of 30,000 rows a second resumed six minutes behind, and got 14,000 to 22,000. From four minutes behind it caught up.

**Cause.** Late writes and history were steered by the load of searches alone, which they hardly move. So their throttle sank to a page a second.

**Fix.** They have the floor that live and delayed writes have. It counts all flows' rows together, so they get only what those leave of it. They lose it once the search threads are full.
A first try kept it even then, and failed `historyGivesWayToQueriesThatWaitForACoreAndNeverStops`. It also took the p99 in the last phase of the drill `outage-after-a-flood` from under 20 ms to as much as 407. That is now 22 at most, in seeds 1 to 3.

| single runs, on a shared machine | rows a second | behind after 45 s | searches | the queries' p99 |
| --- | --- | --- | --- | --- |
| before | 16,635 | 380 s | 53% | 64 ms |
| the first try | 123,052 | 220 s | 62% | 117 ms |
| after | 203,163 | 99 s | 63% | 90 ms |

**Cost.** Queries wait longer beside a late feed or an import.

**What is left.** Beside busy queries and a live feed at its usual rate, old rows may get only a quarter of that rate. While queries fill their threads, they get a page a second, as before.

**Test.** `WriteBudgetTest.oldRowsKeepTheFloorBesideBusyQueries`, which stored 890 rows a second without the fix, for a floor of 4,700.
