# Proof before a drop

## The problem

Three rounds of independent tests each found new ways to make a backup drop readings that nobody had given up, or revive deleted ones.
All had one cause. A restore's note said that a dataset "has" a series, and a list of exceptions decided when to write it. But a series grows, and a restore chooses.

## The rules

A note now names objects, and each object has its own fate.

| evidence | allows |
| --- | --- |
| the series' own dataset is deleted, or its horizon has passed | dropping those readings |
| a dataset acknowledged an object's every reading, with a horizon that had never been above them | the same, by that dataset, for that object |
| a restore chose an object, and its dataset lives | bringing that object back into a plain restore |
| any other tie, such as a shared reading or a restore that began | only leaving the series out of a plain restore |

A lost cluster's readings also age by their own retention. Holders, heirs and the comparison of retentions are gone. Series that may share readings have one `family`.

## What was tried

- **No proof by restores at all** would be simplest. It was rejected on paper: a deleted dataset would never leave the repository, and a retention that was shortened and lifted would bring readings back.
- **Proof for the hours of a partial restore** was built first. `partial-restore-drops-archive` then lost the one restored reading. An operator may well delete such a dataset only to restore it whole, so a partial restore proves nothing.
- **Families by name alone** need no field. But a feed's dataset, deleted on the restore's advice, would take the archive out of that restore.

## The model

`BackupModelTest` used to ask only that what `--keep` covers stays, so it could not see a loss with no keep. It now knows what each dataset has had, and lets a reading go only if that was given up.
Its restores may be of an earlier backup, one series or some times, may merge, and may break off. On the code before, with the command's choice of notes copied into the rig, 30 of its 300 seeds failed: 4 with a loss and 26 with a revival.

It also showed that one small object is too small a sample to find shared readings by. The sample is now 10,000 readings of the hour.
