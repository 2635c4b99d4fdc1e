# A restore that follows a given-up one answered from what it had so far

**Found by** an independent test of the fixes of repeated restores.

**How it showed.** A restore broke off, was given up, and was later run with `--merge`. Meanwhile queries got 200 with 40,000 and then 50,000 of 600,000 readings.

**Cause.** A merge set no mark for the times that an earlier run had *asked* for, and took those to be either loaded or still marked. Three records told of them: the repository's notes, notes in the ledger, and the names of the marks.
Giving up breaks that assumption. So does a resumed `--from now-1d`, which ends the marks of times that have left its window, and so does a run that broke off before the cluster could keep marks.

**Fix.** One rule replaces the three records: a time is spared its mark only if the dataset is proven to have *loaded* those very readings, and has not dropped them since.
Just before a run ends marks, it leaves a note in the ledger with what it reads, the times that are acknowledged, and the last fall of the dataset's horizon (`LoadedTimes`). Its next note replaces that one.
`ChosenSeries` tells which objects of this backup an earlier run has read, so a later or an earlier backup marks only the hours in which it differs. A lost note now costs a wait and never an answer.

This also mends:

- [a copy that closed after a further backup](repeated-restore-closes-a-copy-after-a-backup.md);
- a repeated restore of a file, which closed for ever after the times that a retention had once dropped;
- the limit of 1,000 notes, after which none was left though their datasets were gone. These notes go with their dataset, the newest 2,000 stay, and they push out none that backups need;
- two files of `recover` with the same cut, which passed for one. Their [checksums](twin-recover-files-pass-for-one.md) now count.

**Not chosen.** Dropping the note when a restore is given up. The repository's notes are out of the cluster's reach, and the other two ways would have stayed.

**Cost.** A second admin command for each dataset every 5 s while it loads, and about 100 bytes of the map for each run and dataset.
A repeated restore closes times until it has loaded them if nothing proves the first: that ran under 0.5.0, or it left out a series' deleted objects and its manifest has since gone.

**Tests.** Five of the seven sequences of `RepeatedRestoreIT` fail without the fix, three with too few readings. `ArchiveTest`, `RestoreStepsTest` and `RestoreNotesTest` cover other backups, restarts and the limit. The script holds, also with `--plain`.
Two tests of `ArchiveTest` asked the old rule what was new. They now ask the new one, and expect the same times.
