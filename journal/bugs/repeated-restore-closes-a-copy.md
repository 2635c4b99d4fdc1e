# A repeated restore closed a finished copy

**Found by** an independent test of the fixes of restores.

**How it showed.** `restore --as copy` had ended, and was run again with `--merge`. The copy's queries got 503, and still did after that run had failed. No release has it.

**Cause.** A restore of a file or with `--as` leaves no note in a repository. Only its marks told of it, and the last goes when it ends.

**Fix.** Once it has set its marks, it leaves a note with the cluster: the dataset's id, a word for the saved readings, and the chosen times (`AskedTimes`). A run with the same readings does not mark those times again, unless a retention has dropped them.

**Cost.** One more change of the ledger for each such dataset, and some 50 bytes in its map. No note is left once the cluster has 1,000, so that none pushes out one that backups need. A repeated restore then closes its times until it has loaded them.

**Later.** These notes told what was asked for, which gave wrong answers. [Notes of what was loaded](restore-after-giving-up-answers-in-part.md) have replaced them.

**Test.** `UnfinishedRestoreIT.aFinishedCopyStaysOpenButItsNamesakeDoesNot`, seen to fail without the fix. The script holds.
