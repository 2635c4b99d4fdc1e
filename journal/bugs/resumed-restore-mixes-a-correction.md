# A later backup added corrections to the wrong readings

**Found by** an independent test of the fixes to backups.

**How it showed.** A restore with `--as` broke off, the live dataset was corrected, and a backup ran. `--merge` exited with 0, and the hour had 200 readings, which no backup ever had. So did 0.6.0.

**Cause.** The first run had loaded the wrong readings. The second declared only erasures that were not lifted.

**Fix.** The merge fails before it writes, and names each erasure that has come since the first run and that the dataset neither has nor gets. [The options](../a-restore-is-one-step.md#corrections-meanwhile).

**Cost.** The operator repeats the erasure in the restored dataset, even if the first run never reached its times.

**Test.** `regressions/resumed-restore-mixes-a-correction.py`, and `ResumedRestoreIT.aCorrectionInTheSourceIsNamedUnlessTheFirstRunKnewIt`.
