# An interrupted restore could leave a dataset without its retention

**Found by** an independent test of the operator's tools.

**How it showed.** After a kill between creating a dataset and setting its retention, `restore --merge` exited with 0, and the dataset kept everything for good.

**Cause.** Those were two requests, and a merge never changes a dataset that exists. The five attempts at each had no pause, so a node that restarted ended the restore at once.

**Fix.** `PUT /v1/datasets/NAME?retention=` creates a dataset with its retention and horizon in one entry. The message to the leader already had the field. `restore` tries for a minute.
Letting a merge give the retention to any empty dataset was rejected: an operator may have made that one to keep everything, and the merge would then drop readings.

**Cost.** A 0.4.0 node refuses the parameter, so this release's `restore` needs an upgraded node for datasets with a retention.

**Test.** `InterruptedRestoreIT`.
