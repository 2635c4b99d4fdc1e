# Open: a restore that left no note can revive a deleted dataset

**Found by** the list of known limits.

**How it showed.** A restore could not write its note, and its dataset was deleted and made again before any backup. A later restore had 60 readings for 10.

**Cause.** The repository and the cluster then look just as if the dataset had never been restored, and in that case the lost cluster's readings must stay.

**Attempt.** A backup now recognises a restored dataset by its readings, which covers every deletion after the cluster's first backup. Before it there is no evidence. The ledger would have to record each restore, and keep that past the deletion. That is possible, and was not built. Refusing a read-only key would block a recovery.

**Tests.** `known-issues/unnoted-restore-revives-deleted.py` is expected to fail.
