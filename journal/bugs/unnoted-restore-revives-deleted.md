# A restore that left no note can revive a deleted dataset

**Found by** the list of known limits.

**How it showed.** A restore could not write its note, and its dataset was deleted and made again before any backup. A later restore had 60 readings for 10.

**Cause.** The repository and the cluster then look just as if the dataset had never been restored, and in that case the lost cluster's readings must stay.

**Fix.** If the repository takes no note, the restore leaves a short one in the ledger, which keeps the newest 2,000 past their datasets' deletion and hands them to each backup.
Refusing a read-only key would block a recovery. The short note first took every object of its series for chosen, and `BackupModelTest` found that this revived deleted ones.

**Cost.** A new list in the map. The note proves nothing, so the older series is set aside and not dropped.

**Tests.** `UnfinishedRestoreIT.aDeletionCountsThoughTheRepositoryTookNoNote` and `BackupModelTest`. `known-issues/unnoted-restore-revives-deleted.py` holds.
