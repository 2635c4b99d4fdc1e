# Deleting many datasets ended the writers of the others

**Found by** an independent test of the Java client.

**How it showed.** While a job deleted 900 datasets, a `BatchWriter` of another failed for good with 409.

**Cause.** Each deletion outdates every write that is on its way, and after 100 tries in a row the client took the 409 for final.

**Fix.** A 409 is transient, so a write is sent again for as long as `retryWritesFor` allows. An admin call still reaches one node
at most.

**Cost.** Writes that take longer than one deletion still wait until the job pauses, since a node does not know which datasets a
command touched.

**Tests.** `GridfoldTest.aWriteOutlastsAnyNumberOfDeletionsOfOtherDatasets`.
