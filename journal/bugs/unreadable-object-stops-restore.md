# One unreadable object stopped a restore, and `--full`

**Found by** an independent test of backups.

**How it showed.** With EIO for one object of five, the restore loaded only the newer hour. SeaweedFS did the same with a rotten object.

**Cause.** Only wrong bytes and a missing file counted as damage.

**Fix.** A failed read is that object's damage if the store still lists its manifests, and otherwise ends the command. The same holds for a manifest. `--full` asks before it gives up an unreadable object that it cannot replace, since the fault may pass.

**Cost.** One listing for each failed read.

**Tests.** `BackupFaultsTest.aFailedReadIsTheObjectsFaultOnlyWhileTheStoreAnswers`, `anOnlyCopyThatCannotBeReadIsGivenUpOnlyOnTheOperatorsWord` and `anUnreadableManifestHidesNoEarlierOne`. They fail on 0.5.0. Both scripts hold.

**Its two scripts were replaced.** They counted the dataset after a restore that had exited with 1, which [now gets 503](unfinished-restore-answers.md). Those in `known-issues` first give the rest up, as the manual says, and then ask for the exact count.
