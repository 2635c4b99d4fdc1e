# Merge lag made the nodes refuse queries

**Found by** the `backlog` drill of `bench` ([floods of rows](../floods-of-rows.md#the-backlog-and-forty-workers)).

**How it showed.** With 12 million rows unfolded, 271 queries were refused, and answers were under 200 ms only 4.9 s after folding went on.
The brief says that merge lag may slow queries.

**Cause.** Every query scanned every unfolded row of its tiles, so its cost grew with the lag until the nodes were saturated and shed.
Tails that are scanned often already got cells of their own, but only where no hot index answered.

**Fix.** Tails that are wholly unfolded are searched in the same way, so they get cells once scanning them has cost as much as building does.
A query scans at most one tail and the newest rows, whatever the lag. `rows_buffered` now counts a tail's rows whether or not it has cells.

**Cost.** While folding lags, the cells take background time, and heap until the tails are sealed. Nothing changes while it keeps up.
Nodes under about 3g have tails too small for cells, and still scan them.

**Test.** `HotIndexTest.aSearchScansFewOfTheRowsThatWaitToBeFolded` scanned 99,509 rows without the fix.
