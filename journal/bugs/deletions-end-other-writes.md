# Deleting many datasets ended the writers of the others

**Found by** an independent test of the Java client.

**How it showed.** While a job deleted 900 datasets, a `BatchWriter` of another failed for good with 409.

**Cause.** Each deletion outdates every write that is on its way, and after 100 tries in a row the client took the 409 for final.

**Fix.** A 409 is transient, so a write is sent again for as long as `retryWritesFor` allows. An admin call still reaches one node
at most.

That left writes which take longer than one deletion waiting until the job paused, since a node noted only one cut for all datasets. It now notes one for each
name (`ledger.Reopenings`), so a deletion or a longer retention outdates only that dataset's writes.

**Cost.** A node keeps up to 4,000 names. For older ones, and after a snapshot, it assumes the worst as before.

**Tests.** `GridfoldTest.aWriteOutlastsAnyNumberOfDeletionsOfOtherDatasets`, `AdminCommandsTest.aDeletionOutdatesNoWriteToAnotherDataset` and `ReopeningsTest`.
`aWriteThatWasStoredIsNotCalledOutdated` overtook its write with a command on another dataset, and now uses the same one.
