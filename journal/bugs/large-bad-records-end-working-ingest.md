# A burst of large bad records ended a working ingest

**Found by** independent reading of the code.

**How it showed.** 300 bad records of 100 kB ended it, where the manual says 10,000.

**Cause.** Dead letters wait in memory for their commit, and 32 MiB of them ended any run.

**Fix.** A run or a group that has worked writes them to the file, and still commits nothing.

**Cost.** If it is stopped before a commit, the next run writes those lines again.

**Test.** `KafkaDatasetsIT.aBurstOfLargeBadRecordsDoesNotEndAWorkingIngest`, seen to fail without the fix.
