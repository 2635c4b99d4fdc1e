# A restored dataset's erasures stopped its earlier backups

**Found by** an independent test of the operator's tools.

**How it showed.** A dataset with nine erasures without sensors was deleted, restored and backed up. `restore --backup 1` then failed on the limit of 16, though the dry run had passed.

**Cause.** A series gets the erasures of its later namesakes, and a restored dataset has the same rules under new cuts. So 18 were sent. Nothing checked the limits beforehand.

**Fix.** Each rule is sent once. Past 16 without sensors, those of namesakes are only named, and their rows are still left out. The dry run and the restore check the cluster's limits before anything is created.

**Cost.** One request for each dataset of the cluster, if a new one gets erasures.

**Test.** `ResumedRestoreIT.theErasuresOfALaterNamesakeCountOnceAndNeverCrowdOutItsOwn` and `BackupFileTest.erasuresThatNoClusterCanHoldFailTheCheck`.
