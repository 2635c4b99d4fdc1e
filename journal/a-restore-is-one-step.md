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

The first version had three faults. It took [all times](bugs/plain-merge-revives-a-deleted-dataset.md) of a series that was gone, where it now takes those of the marks. It knew nothing of [corrections](#corrections-meanwhile). And it guessed the trim from the oldest object that was left, which an [erasure](bugs/rewrite-leaves-a-restore-unfinished.md) or a [loss](bugs/given-up-object-blocks-a-restore.md) also moves.

| how to know the trim | verdict |
| --- | --- |
| Nothing is gone if the first backup is found | Still loads an object that was given up, and fails on it |
| The horizon in the series' source | It lacks the horizons that have fallen, and a deleted series ages by `--keep` |
| Record it alone | Readings may be loaded behind an old trim once a retention is lengthened, and would stay closed |
| **Record it, and take the earlier of it and the oldest object** | Chosen. Both bound what has aged out. An older manifest counts as trimmed up to its oldest object, before any replacement |

`--salvage` still ends a lost backup's marks with what is left. That is the operator's word, and it never says that the data are whole.

## Corrections meanwhile

A lifted erasure refuses no write, and a merge only adds. So a correction between two runs gave both the wrong readings and the right ones.

**In the dataset that is being restored** ([the bug](bugs/finished-restore-undoes-a-correction.md)):

| option | verdict |
| --- | --- |
| Load only the marked times | A later backup or a wider `--from` must add to the others |
| Leave out the matches of all its lifted erasures | A merge may be meant to undo one, and would do so in part after a break |
| Put the cluster's cut in the mark, to tell which came since | Every run would leave a mark of its own |
| **Leave them out of the whole times, and of all if the restore created the dataset** | Chosen. A time is whole only once the first run has loaded it, and a new dataset has no earlier erasure |

A series that has the same erasure is spared, since its newer objects hold the corrections. The run also ignores these erasures when it decides what to mark, or the next break would make their times look unloaded.

**In the dataset that was backed up** ([the bug](bugs/resumed-restore-mixes-a-correction.md)):

| option | verdict |
| --- | --- |
| Erase and lift it in the restored dataset unasked | It may take hours, and takes a feed's readings, which the backup never had |
| Fail on every erasure after the mark's cut | `--backup 1` has left out those that the newest backup knew, so it could never be resumed |
| **Note the last known erasure in the mark, and fail on later ones that the dataset lacks** | Chosen. The word changes only with a new erasure, and 0.6.0 ignores it |

Both were patched three times, and [one rule](a-reading-counts-from-its-first-run.md) has since replaced their cases.
