# A dry run passed where the restore was refused

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --dry-run --url URL` exited with 0 though the cluster had one of the backup's datasets, which the restore refuses. Nothing was lost.

**Cause.** It asked the cluster only with `--merge`, so that a backup can be checked with no cluster at hand.

**Fix.** It also asks whenever `--url` is given.

**Cost.** A dry run with `--url` needs that cluster to answer.

**Test.** `SafeCommandsIT.aRestoreKeepsRetentionsAndSaysWhatIsTooOld`.
