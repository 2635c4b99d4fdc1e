# A restore took a feed's dataset for its own

**Found by** an independent test of the fix for [a deletion during a restore](restore-outlives-delete.md), and by reading.

**How it showed.** The dataset was deleted midway, and a feed made it again. The restore wrote the rest into that one, and exited with 0.
And if a feed made the dataset just before the restore did, the restore set the backup's retention on it, which dropped acknowledged readings.

**Cause.** The restore knew a dataset only by its name, and set the retention again after each creation.

**Fix.** The list of datasets gives each one's id, which the ledger never uses again. The restore lists them after its creations, names the id in each write,
and compares the list once more at its end, which covers a dataset that it had finished. It never sets a retention: if a dataset that was missing has another one, it stops before any write.

Setting the retention of an empty dataset was rejected, since a feed's dataset is empty too until its first write lands.

**Cost.** One more field in `GET /v1/datasets`. While the leader is of 0.4.0, a restore of a dataset with a retention stops, and needs `gridfold retention` and `--merge`.
A node of 0.4.0 lists no ids, so through it only names are compared.

**Tests.** In `InterruptedRestoreIT`: `aRestoreFailsIfItsDatasetIsDeletedMeanwhileAndDoesNotBringItBack`, which replaces the script `restore-outlives-delete`, and `aDatasetThatAFeedMadeFirstIsGivenNoRetention`.
`aMergeFinishesARestoreThatEndedJustAfterItMadeADataset` ended its restore by refusing the request that set the retention. It now refuses whatever follows the creation.
