# A restore is one step, however often it breaks off

## The problem

Independent tests of 0.6.0 found six ways in which a restore left a dataset that no backup had ever held: without [its erasures](bugs/broken-restore-loses-erasures.md) or [measurements](bugs/restore-drops-empty-datasets-measurements.md), answering [from a part](bugs/merge-into-own-dataset-answers-in-part.md) ([twice](bugs/later-backup-finishes-restore-in-part.md)), [closed for good](bugs/later-backup-cannot-finish-a-restore.md), or [overtaken by a rewriting](bugs/rewrite-breaks-a-running-restore.md).
In each, one run knew something that the next did not, or took a dataset or a later backup to have all that it once had.

The rule now: one command creates a dataset with its retention, tags, measurements and mark. The erasures follow, and only then any row. All that a later run needs is in the mark.

## Who created the dataset

Erasures may go only into a dataset that the restore made, since in another they could take readings that the backup never had.

| option | verdict |
| --- | --- |
| Send the erasures in the creating command | Atomic, but 200,000 hashes in one entry, a new command and a feature level |
| A second mark, which ends after the erasures | One command sets one mark. Between the two, the dataset answers in part or is not known as new |
| A special time in the mark, such as the first millisecond | Receivers with no fix do send 1970, so a plain merge could pass for a creation |
| **A suffix in the source of the creating mark** | Chosen. The nodes do not read a source, and 0.6.0's commands ignore the suffix |

A restore that 0.6.0 began has no suffix, so its merge still only says which erasures are lacking.

## A later backup

The manual lets a later backup finish a restore, since the plain command takes the newest.

| option | verdict |
| --- | --- |
| Keep a deleted series in each new manifest while marks name it | The first plan. It misses a backup that ran between the deletion and the restore, and a living series that a retention trims |
| Fail the backups meanwhile | Loses new readings to save old ones |
| Load all of the first backup again beside the later one | Twice the work, and an object that was given up would fail it for good |
| **Keep the backup that the mark names. Take from it a series that is gone, or the times before the later one's oldest** | Chosen. A mark has the series and its cut, so that backup is the oldest that reaches the cut |

A repository sees only its own cluster's marks. For a restore into another, the first backup may be pruned, and the times that only it had stay closed.

`--salvage` still ends a lost backup's marks with what is left. That is the operator's word, and it never says that the data are whole.
