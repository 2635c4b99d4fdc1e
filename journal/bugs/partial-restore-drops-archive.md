# Deleting a restored day dropped the whole archive

**Found by** an independent test of the fixes of backups.

**How it showed.** After `restore --from`, a deletion and seven backups, none of 5,000 older readings was left.

**Cause.** The note of a restore made a holder before anything was loaded, whatever times were chosen.

**Fix.** That note makes [kin](resent-reading-drops-archive.md). A second, after the last acknowledgement, makes a holder. It needs all of the series within the chosen times, no damaged object, and a target whose retention is no shorter than the saved one.

**Cost.** A second small note. A restore that is finished with `--merge --to` makes no holder.

**Tests.** `ArchiveTest.aDatasetThatHadOnlySomeOfALostClustersReadingsDropsNone`, and `known-issues/partial-restore-drops-archive.py` for the command.
What is new in `ArchiveTest` fails without the fix, and the script that showed the bug holds.
