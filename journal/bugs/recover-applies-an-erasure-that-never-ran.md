# `recover` applied an erasure that never ran

**Found by** following a lead from an independent test of erasing.

**How it showed.** A leader logged an erasure that no other member got, and it was voided. Its folder was recovered later, without the 100 readings and with the erasure.

**Cause.** The ledger's last entry was doubted for datasets, and believed for erasures.

**Fix.** One judgement serves both. Unless that entry is known to be committed, an erasure or a lifting in it is not followed, and is named. A dataset that is saved despite a deletion in that entry now keeps its erasures too. Logs count as ending alike only if one process wrote their last entries.

**Cost.** One folder, from the instant after an erasure was accepted, gives the readings and says to repeat it.

**Test.** `RecoveredErasuresTest.aLastEntryThatMayNeverHaveCountedIsNamedAndNotFollowed`.
