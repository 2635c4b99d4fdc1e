# An erasure that was forgotten during a backup escaped it for good

**Found by** an independent test of the changes to erasing and recovery.

**How it showed.** Two backups lay over 30 days apart, and the cluster forgot an erasure while the second ran. It and a later `--rewrite` exited with 0. A restore gave 101 readings, where the cluster held 1.

**Cause.** The check looked at the cluster's state at the start, and the manifest was made from that at the end.

**Fix.** The state that the manifest is made from is checked too, against the last backup and against the adopted portions. Saving the rules that the start had seen would spare the refusal, but only for a backup that begins within its own length of the forgetting.

**Cost.** Such a backup fails after it has fetched.

**Test.** `ErasedBackupsTest.anErasureThatIsForgottenDuringABackupFailsIt`.
