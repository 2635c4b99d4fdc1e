# An older leader hid an unfinished upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** While the last node of 0.5.0 led, no status had a warning.

**Cause.** Only the leader made that warning, against the highest level that it knew.

**Fix.** The node that is asked adds one if the ledger's level is below its own. It can name only the leader.

**Test.** `UpgradeWarningTest`.
