# One client's slow export breaks off another's backups (open)

**Found by** an independent test of the sharing of limits.

**How it showed.** On a node of `1g` with a feed, while one export was read at 200 KB/s, every backup broke off after 5 or 6 s. 0.4.0 does the same. None looked whole.

**Cause.** Each export pins the rows that were in memory at its cut. When two do not fit in their share, `Scans.shed` ends the newer, whoever it belongs to.

**Why it is open.** One of the two must end, or the node runs out of memory. Ending the older would let short exports stop every long backup.
A replica knows neither the client nor that a scan is a backup's, so a fair choice needs a change of the peer protocol. Moving pinned rows to disk would mend it, but is a new design.

**Test.** The script `slow-export-breaks-backups`.
