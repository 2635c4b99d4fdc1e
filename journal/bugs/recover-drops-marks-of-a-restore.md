# `recover` dropped the marks of an unfinished restore when it joined forks

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** In the simulation, two forks each had an unfinished restore of one dataset, and the catalog of their folders had no mark. A new cluster would have answered for those times with too few readings.

**Cause.** `Salvage` built the joined dataset from its name, retention, horizon and tags alone.

**Fix.** It keeps the marks of both forks. Fallen horizons and accepted losses stay out, since their numbers mean something only within one fork.

**Cost.** Times stay refused if one fork finished a restore that the other had only begun. A fork with no mark may never have begun it, so that proves nothing. `restore` names the two ways to end a mark.

**Test.** `TwoForksTest.aSalvageKeepsTheUnfinishedRestoresOfBothForks` failed before.

## The marks did not reach the file

**Found by** an independent test of that fix on real nodes, `known-issues/recover-forgets-unfinished-restore.py`.

**How it showed.** A dataset answered 503 after a failed `restore --merge`. After `recover` and a restore of its file, it answered with 60 of 70 readings. With two forks it was 460 of 470.

**Cause.** `BackupWriter` wrote marks and quantities only for a catalog that has the ledger's writers, and that of `recover` has none. The test above stops at the catalog.

**Fix.** They are also written whenever some dataset has one, and `BackupReader` takes them with no ids behind them. The file still has no ids, so it is never taken for a cluster's own backup. 0.5.0 passes over the added bytes.

**Cost.** 22 bytes for each dataset, and the texts.

**Test.** `BackupFileTest.aRecoveredOneKeepsUnfinishedRestoresAndQuantities` failed before.
