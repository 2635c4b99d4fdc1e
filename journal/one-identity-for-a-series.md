# One identity for a series

## The problem

Independent tests of 0.5.0 found twelve ways in which [a repository](incremental-backups.md) lost what only it held, or restored wrongly. A series was matched now by name and now by id, and the question to the operator had other facts than the dropping.

## The design

| class | decides |
| --- | --- |
| `Series`, `Sighting` | A series has one id in all manifests. It refers to a dataset only by cluster, moment and id, and lists those that have held its readings |
| `Lineage` | which series are deleted: those whose holders, as far as this history knows them, are all gone. It drops nothing, and a later restore undoes the mark |
| `Keeping` | which readings go |
| `Consent` | what to ask: the difference between `Keeping` under the last keep and under this one |
| `Scrub`, `Mending` | which objects are read, and what becomes of the damaged ones |

## When a dataset is deleted, whose readings go with it?

A restore with a read-only key leaves no note. So a new cluster's `speed` may be the restored one, or its feed's own.

| option | verdict |
| --- | --- |
| All series of the name, as in 0.5.0 | Hides the lost cluster's archive if a backup comes between "Delete it first" and the restore |
| Only those with a note | Revives a deleted dataset after every read-only restore |
| A record in the ledger | Exact, but needs a stored field that outlives its dataset. Not built |
| Also those whose oldest readings the dataset has | Built first. It missed a restore with `--from`, as `BackupRunTest` showed |
| **Also those that share a reading with it, in the first or last hour that both have** | Chosen. A feed that replays old readings can pass for a restore. A deletion then takes the older series out of a plain restore, but [not out of the repository](bugs/resent-reading-drops-archive.md) |

## A copy for study includes deleted series

`--dataset NAME --as OTHER` loads all that is kept under the name, and says so. If a dataset was deleted to correct its values, that mixes both, and the message names the `--series` that does not.

## The model

`BackupModelTest` runs 300 seeds of 60 steps: writes, resends, retentions, tags, deletions, restores with and without a note, new clusters, older folders, killed backups, changed keeps, purges and damage.
Through a rig for the older classes, 0.5.0 fails 291 of them. The same rig ran `ArchiveTest` and `BackupFaultsTest` against it.

On the new code, four of 1,000 seeds failed at first, and all four were the model's fault. It took a restored copy for kin of its original, but not the other way round, which matters once older folders bring the original back.
The model has one clock, which stands still, and joins the series as the command does but without its writes. `RepositoryIT` covers those.

## An upgrade

Three nodes of 0.5.0, restored and backed up by that release, were upgraded one by one, with a backup after each. None was full. A restore of the last had all 1,103 readings, and none of a deleted dataset.
The command of 0.5.0 read a new backup file, and refused the new manifest by its format.
