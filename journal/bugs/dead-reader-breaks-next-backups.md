# A node that died amid a backup made the next backups fail

**Found by** an independent test of 0.4.1: four nodes of `512m` under a feed. After the node that gave a backup was killed, a new backup through the replica that had fed it
broke off three times and exited with 1, in 4 runs of 4.

**Cause.** A dead node ends no scan, so its scans stay for their lease of 30 s. When scans hold too much memory, `Scans.shed` keeps the oldest, which was the dead node's.

**Options.** Ending a node's leases as soon as the map shows it down is the obvious fix. But a node is down after 3 s of silence, so a short pause would then
break a long backup that used to survive it. Instead `shed` counts such scans last: they end only if they do not fit beside the others.
A restarted node is up again, so a scan also notes which start of its reader opened it.

**Test.** `SlowExportsTest.oneWhoseNodeHasDiedBreaksNoLaterOne`. Without the fix, one export of its three breaks off, both for a silent and for a restarted reader.
