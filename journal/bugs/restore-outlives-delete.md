# A restore brought back half of a dataset that was deleted meanwhile

**Found by** an independent test of the operator's tools.

**How it showed.** After a `delete` beside a running `restore`, the dataset was there again, with the later readings only and no
retention. The restore said that it had restored all, and exited with 0.

**Cause.** A restore is a series of writes, and a write creates its dataset.

**Fix.** The restore's writes say in their `Content-Type` that the dataset must exist. The node looks at a fresh list first, and gives 404.
A deletion after that look outdates the write's admin cut, so the client sends it again, and it is looked at again.

A look by the command itself after each 409 would race with its other threads, which learn the new admin cut from the same reply.
A query parameter would be refused by nodes of 0.4.0, which pass over this mark.

At first the node compared only the name, which [a feed defeats](restore-into-a-feeds-dataset.md).

**Cost.** One fresh list of the datasets for each 10,000 readings.

**Tests.** `InterruptedRestoreIT.aRestoreFailsIfItsDatasetIsDeletedMeanwhileAndDoesNotBringItBack`.
