# Keeping what may be the only copy

## The problem

Independent tests of 0.6.0 lost archived readings to [a correction](bugs/lifted-erasure-takes-a-deleted-datasets-archive.md), [a file's replacement](bugs/file-backup-replaces-copy-of-dropped-readings.md), [failing backups](bugs/failing-backups-delete-the-last-good-one.md) and [a wrong clock](bugs/wrong-clock-twice-drops-kept-readings.md), and [a check](bugs/dry-run-skips-kept-deleted-dataset.md) passed a zeroed archive.
The rule now: nothing that may be the only copy is replaced, pruned or left unchecked without the operator's word. The manifest's format stays 3, with one more field that 0.6.0 ignores.

## An erasure and a deleted namesake

A dataset that is deleted by mistake and restored leaves its archive in a deleted series. A driver's erasure must reach that, and a correction in an unrelated namesake must not.

| option | verdict |
| --- | --- |
| Only the own series | `restore --backup 1` brings the driver back |
| Only the series that the dataset was restored from | Needs the kinship that [one history](one-history-for-each-repository.md) deleted, and misses an import of the same rows |
| Only erasures that name sensors | An erased home address comes back |
| Only those that are not lifted | A `--rewrite` between the erasure and its lifting still destroys the archive |
| **Those that are not lifted, and `--rewrite` counts and asks** | Chosen. Until that answer nothing is deleted, and lifting gives the archive back |

A deleted dataset can lift nothing, so [its erasure stood for ever](bugs/deleted-namesakes-correction-hides-an-archive.md). Freeing the archive at that deletion would bring a driver back. So the lifting of the same rule in a still later namesake counts for it.

A repository records an erasure that the cluster has forgotten as lifted, since corrections may have followed. That would have freed the namesakes. It is told from a real lifting by having one cut for both its end and its lifting.

What `--keep` holds of the erasure's own dataset goes with no second question. The rule was confirmed for that dataset, and erasing a driver would else always need `--yes`.

## Which backups stay

| option | verdict |
| --- | --- |
| A backup that fails deletes nothing | One dataset with a short retention fills the store, and `--rewrite` could not delete |
| A field in the manifest | It cannot know of a failure after the manifest is written |
| A note that is deleted on success | A store that refuses deletions would have no successes |
| **A note of either verdict, written last** | Chosen. With none, as after a kill or from 0.6.0, a backup stays like a success but is not counted |

## A jump of all clocks

If the node and the command share a wrong clock, a repository sees just what it would after a long outage. So it must hold back in both cases, or in neither.

| option | verdict |
| --- | --- |
| The oldest of the seven backups must agree | Fails at the eighth |
| Ask at a jump, and fail with no answer | After a real outage no backup runs until someone answers, while readings expire |
| Ask only if the jump drops something | A backup that has nothing to drop makes the wrong time the last good one |
| Catch up at twice the speed | Needs no word, but a clock that is wrong for 30 nights drops 30 days early |
| A fixed largest gap | Monthly backups never age, or a month's error passes |
| **The repository's own time skips a gap of over twice the last, and over eight days or half the keep. `--yes` sets it** | Chosen. It bounds the horizons' time too, which jumps if a retention is set under the wrong clock |

Nightly and weekly backups never notice. Monthly ones skip their first two gaps. `--yes` counts only if the lag holds something back, and the backup then says what it drops.

What is left cannot be told from time passing: an error of less than that gap, and a clock that was wrong from a repository's first backup on.

## The stated limits

**A late reading that expires before the next backup.** Saving it [breaks the retention](bugs/reading-expires-between-backups.md). To notice it, the cluster would have to keep, for each cut, the oldest time that it stored, for as long as any backup may wait.
The ledger knows only which tiles a cut touched, and a tile may span the whole retention, so a warning by tiles would come every night for any live feed. The exact record is a new field in every chunk's report, and brings no reading back. It was not built.

**Damage that is found up to 30 backups late.** An [unread byte](bugs/unread-damage-in-a-large-repository.md) looks the same sound or flipped, so only reading all of it is sooner. Mending it after the cluster has dropped the readings needs a second copy or parity.
Parity within an object does nothing for one that is missing or zeroed, as all in these tests were. Parity across objects must be written again whenever one ages out or is rewritten, and is a new format. A bucket's versions or a second repository give that copy today.
What could be mended was: the full check skipped the very objects that have no other copy.

**A manifest that is lost with its copy.** After a `--rewrite`, that loss broke all earlier backups, since only the newest manifest said which object stands for which. It also forgot the erasures. The note of a run's end now has both, so `--backup`, `--salvage` and `--give-up` go on with them.
A salvage may still hold expired readings or lack objects. To be exact it would need the whole list, which is a third copy of the manifest, and the same limit would return for three.
