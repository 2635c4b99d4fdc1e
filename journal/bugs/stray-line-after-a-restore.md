# A stray measurement was averaged in after a restore

**Found by** an independent check of the changed tests. It was the cost of [an earlier fix](stray-line-locks-out-another-name.md).

**How it showed.** `coolant value=` was stored beside `cars value=` in the first ten minutes after a restore.

**Cause.** A backup did not keep its dataset's quantity, so a restored dataset began a trial.

**Fix.** Files and manifests carry the ledger's text, and a dataset that a restore creates is born with it. Under `--as` it also takes lines that are named like the copy.

**Not chosen.** Giving it to an existing dataset at a merge, which could lock that one's feed out.

**Cost.** A restored dataset refuses what the saved one refused, from its first moment.

**Still open.** After an upgrade, or a restore of a backup from 0.5.0 or `recover`, nothing says what the readings measured. Release 0.5.0 ignored measurements, so its sound feeds may use several.
`aStrayLineIsRefusedJustAfterAnUpgrade` is the old test under a new name, and is expected to fail.

**Test.** `UnfinishedRestoreIT.aRestoredDatasetHasItsQuantity`, seen to fail without the fix, and `QuantityClaimsTest.aStrayLineIsRefusedJustAfterARestore`.
