# The backup after a manifest that was lost with its copy deleted readings

**Found by** a reading of [the fix that gave manifests a copy](lost-manifest-drops-kept-readings.md).

**How it showed.** The newest manifest and its copy were gone, or the only one that 0.5.0 had written. A new cluster's backup exited with 0, and deleted the objects that only the lost backup had.

**Cause.** Objects with no manifest were taken for those of a killed run, though nothing proved that.

**Fix.** A run notes its start before its first object, and its end after its manifest. Objects past the newest manifest go only if such a start stands alone, or a part of 0.5.0 does. So a lost file can no longer make a backup look like a killed run.
The next backup takes a later number, and all other objects in as series of their own (`LostBackups`). The notes of the parts now name each dataset with its retention and tags, so those series are judged like any other.
An object with no note is read to learn its times. Its series has no tags, and is kin of the dataset that had its name before, whose deletion takes it out of a plain restore.

Each backup also writes again a manifest or copy that is lost or damaged, from the other. That gives those of 0.5.0 a copy.

**What failed.** Such a series first had the cut -1. On real nodes, with a repository of 0.5.0, its restore then never ended its marks. It now has 0.

**Not chosen.** A third copy would only have moved the limit, and does nothing for 0.5.0. Taking the tags of the earlier dataset of that name could give a reading wrong ones.

**Cost.** Two tiny objects, one more listing of the readings, and a read of seven manifests and their copies for each backup.
Where the cluster still has a lost backup's readings, the repository holds them twice until they age out. So it does for a run of 0.5.0 that was killed before it had finished a part.
With no notes, as after 0.5.0 or with two backups lost in a row, readings that only those had come back without tags. If their dataset is in no earlier backup either, nothing tells that it was deleted since.

**Later.** Objects with no note are [set aside](killed-old-backup-revives-deleted.md), and noted ones [join their dataset's series](lost-backups-readings-outlive-deletion.md). The note of a run's end [stays](overtaken-backup-makes-lost-one-pass-for-killed.md), and [holds its keep](lost-backups-keep-is-forgotten.md).

**Test.** `LostBackupsTest`, of which 13 cases fail without the fix. `aManifestThatIsLostWithItsCopyCostsNoReading` has moved there, and is no longer expected to fail.
