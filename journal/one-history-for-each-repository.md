# One history for each repository

It replaces most of [one identity for a series](one-identity-for-a-series.md) and all of [proof before a drop](proof-before-a-drop.md).

## The problem

0.5.1 let any cluster back up to any repository, and worked out afterwards which series belonged together. Three rounds of fixes had left seven rows in the README.
A review of 0.5.1 then found four more, each on real nodes at the first try:

| script | seen on 0.5.1 |
| --- | --- |
| `two-clusters-share-a-repository` | One backup of a test cluster exited with 0. Production's next backup then restored 130 readings for 100 |
| `restore-passes-over-a-lost-backup` | With the newest manifest and its copy gone, `restore` gave 50 of 100, said "The data are whole", and exited with 0 |
| `copy-mixes-a-deleted-dataset` | `restore --dataset --as` of a corrected dataset averaged 505 for 10 |
| `deleted-readings-outlive-their-keep` | With `--keep 1d` and no retention anywhere, deleted readings of 2024 were there nine backups later |

All but two rows came from a guess: whether a cluster is another's heir, whether loose objects are a backup's, whether the cluster still has an object's readings.
Each guess had two histories that look alike, so each better detector only moved the fault.

## The rules

| | rule | deletes | ends by itself |
| --- | --- | --- | --- |
| a | A backup refuses a repository whose last manifest is not in the cluster's chain, or that joins histories already | `Lineage`, `Restores`, `Origins`, families, kin, the notes in `restores/`, the ledger's lasting notes | the revived dataset, the stray cluster |
| b | Traces of a backup past the newest sound manifest stop both commands | the adoption of lost backups | the three rows on lost manifests, the restore that passed over one |
| c | A damaged object's hour is fetched again, but only `--give-up` drops the object | the counting in `Mending` | "fetched again, though some are gone" |
| d | Only `--series` loads a deleted series | the exception for copies | the mixed copy |
| e | A restore exits with 1 while one of its datasets refuses any time | | the merge that exited with 0 |
| f | With no horizon to go by, the nodes' agreed time confirms the date, [at two backups in a row](checking-the-tests-of-backups-and-commands.md#one-fault-two-clocks-that-are-one) | | readings that outlive their keep |

The commands lost about 400 lines, with `--salvage`, `--give-up` and the S3 fixes below counted in.

## Options

| question | option | verdict |
| --- | --- | --- |
| After a disaster | Go on in the same repository, as in 0.5.1 | Needs all the deleted code, since a restored cluster and a stray one differ only in their operator's mind |
| | An option that adopts the repository | Makes that explicit, but every question about partial restores and deletions comes back. Not built |
| | **A new prefix** | Chosen. The first backup was full anyway. The old prefix no longer ages, so the operator must delete it |
| Which old repositories go on? | Those whose living series the cluster knows | The first sketch. It let in two living series of one dataset, which 0.5.1 left after a lost full backup, and series that were set aside for good |
| | **Those with one living series for each dataset, all of the manifest's cut, and nothing set aside** | Chosen. It needs no cluster, so a deleted series may be older than the 500 leaders that a chain remembers |
| A dataset is deleted and restored in the same cluster | Keep the restores' notes for that | Keeps half of the machinery for one case |
| | **A new series** | Chosen. The archive stays under `--keep`, and every restore names the `--series` that loads it |
| Who gives damage up? | `--full`, as in 0.5.1 | A weekly `--full` in a timer gives up what nobody has seen, and doubles the room to drop one object |
| | **`--give-up`, which lists and asks** | Chosen. The run may find damage that the operator has not seen yet, so the option alone is no consent |
| `--give-up` with no manifest left | Allow it | It would delete a whole repository, perhaps another cluster's, to save nothing: the backup is full either way. Refused |
| The manifest's format | Stay at 2 | A command of 0.5.1 with its own old cluster could then still join a history in |
| | **3** | Chosen. That command refuses it by its number |

The costs: a refused backup saves nothing, so its status needs an alert. And 500 changes of leader between two backups look like another history.

## Salvage

`restore --salvage` rebuilds a manifest in memory from the last sound one and the notes of the lost backups' parts. 0.5.1 kept those notes for the newest backup only, so two lost manifests cost the older one its tags. They now stay as long as their backup.
The first version revived a dataset whose deletion only the lost backup had seen, since a part names only datasets that it has objects of. The note of a run's end now lists the datasets, with their retentions.
A salvage cannot be proven whole: the notes also name objects of killed tries, which were rightly deleted. So it never says that the data are whole.

Giving a series an id that follows from its cluster and dataset would have let a later backup end a lost one's marks. But older folders use ids and cuts again, so a backup that lacks the readings could end them too. Ids stay random, and rule e tells the truth.

## What no fix can end

Both rows moved to the README's limits.

**A reading that expires between two backups.** [No backup can save it](bugs/reading-expires-between-backups.md), but one can notice. With `--keep`, it exits with 1 if a dataset has dropped times that the keep covers and that are later than the last backup's start.
That start is now by the nodes' clocks, which also move the horizon. The backup still counts and cleans up, or a dataset with a short retention would fill the repository.
An independent test showed that one dataset that is meant to live for an hour then kept the status at 1 for good, which would hide real damage. `--short-lived` exempts such a dataset. Failing only if it was written meanwhile would need a last write in the ledger for each dataset, and would not help a live one.
What is left is a late reading. Say the retention is 30 days, and a reading that is 29 days and 23 hours old comes an hour after a nightly backup. By the next it is erased, and the catalog and every stream are those of a cluster that never got it.
A warning would be due every night for every dataset with a retention. A count of such readings in the ledger would have to know when the backups run, and would not bring them back.

**Damage that is found up to 30 backups late.** [An unread byte is sound or flipped](bugs/unread-damage-in-a-large-repository.md), and nothing else differs. No restore stores damage, and `restore --dry-run` reads it all.

## S3

| found on 0.5.1, against a mock | cause | now |
| --- | --- | --- |
| Once a lifecycle rule had archived an object, every backup exited with 1, blamed the credentials and advised `--full`, which left 100 of 200 readings | Every 403 meant the credentials, and every failed read meant damage | `InvalidObjectState` is no damage, and nothing gives such an object up. Only three codes blame the credentials |
| A lost reply to completing an upload failed the backup, on a server that answers the repeat with `NoSuchUpload` | The request was taken to be repeatable | The object counts if it is listed at its size. A repeated abort or deletion may find nothing too |
| A bucket in another region gave only "PermanentRedirect" | | The message names the region and `--region` |

Going by the listing's storage class would save a request for each object. But a thawed object keeps its class, and some tiers archive under a class that is usually readable. So the read decides.
An object that was found damaged and is then archived stays damaged, unless 0.5.1 said so, since that called every archived one damaged.

## Tests

`unreadable-object-stops-restore` and its twin for S3 were listed as holding, and failed on 0.5.1. The scripts were wrong: they ran `--full` with no `--yes` on an unreadable object, where the manual said that it asks first. CI does not run them, so nobody saw it.

The first sketch of rules a to d failed 71 of the repository's 144 tests, which expected joined histories. The old model could only bound what a restore gives, by kinship. The new `BackupModelTest` says for each reading of each dataset's life whether the repository must have it or must not.
It also has a clock that moves, strangers, lost manifests, salvages and giving up, and at the end it restores every kept backup of every repository again.

It passed 3,000 seeds. Eleven faults were then planted one at a time, and the tests caught each. These are the model's failures of 300 seeds:

| planted | seeds |
| --- | --- |
| no check of the history | 293 |
| a backup passes over a lost one | 243 |
| damage is given up unasked | 234 |
| a damaged hour is not fetched again | 134 |
| no agreed time | 50 |
| a salvage ignores deletions | 29 |
| a fallen horizon is forgotten | 2 |
| joined repositories go on; no notice of expiry; archived is damaged; no look after a lost completion | none. Each has a test of its own |

Lone nodes of 0.5.0 and of 0.5.1 were upgraded, each with a repository that alone held 100 readings. The next backup added only the 5 new ones, and a restore gave all 155.
