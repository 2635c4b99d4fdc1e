# `recover` of two histories dropped the erasures that both had

**Found by** following a lead from an independent test of erasing.

**How it showed.** A driver was erased before a folder was copied for a trial. Both folders were recovered, and the restored cluster stored the driver's resends.

**Cause.** `Salvage` saved erasures only if there was one fork. A condemned ledger gave none either.

**Fix.** It saves those that stand in every fork whose ledger has the dataset, and names the others. A fork with no ledger, such as files that were set aside, has no say. If saved readings match a saved erasure, a restore would refuse them, so they are counted and named. A condemned ledger's erasures count, for datasets of the same id and name.

**Cost.** `recover` holds each row against the standing erasures once more.

**Test.** `RecoveredErasuresTest.twoHistoriesKeepTheErasuresThatBothHave`.
