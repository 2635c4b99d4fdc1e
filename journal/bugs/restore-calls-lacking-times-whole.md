# A restore called times whole that its backup lacked

**Found by** a reading of the restore's code.

**How it showed.** The backup was of a dataset whose own restore was unfinished. Its restore printed `The data are whole from` a time before the gap. Queries of the gap rightly got 503.

**Cause.** The line looked only at the objects of this run.

**Fix.** It also looks at the marks, the backup's and the cluster's, that this run cannot end. If one lies in those times, it says only how far this backup is loaded, which still serves as `--to` for a resumed run.

**Cost.** None.

**Test.** `UnfinishedRestoreIT.timesThatTheBackupItselfLacksAreNotCalledWhole`, seen to fail without the fix.
