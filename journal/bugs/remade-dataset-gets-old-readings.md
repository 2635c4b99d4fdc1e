# A dataset that was made again got the deleted readings

**Found by** an independent test of backups.

**How it showed.** If a backup had met the new cluster empty, a later restore had 1,007 readings for 7.

**Cause.** Only a cluster's first backup read the notes of restores.

**Fix.** Every backup reads them, and the manifest keeps what they say. A damaged note is named and passed over, where it used to fail the backup.

**Cost.** Each backup reads its cluster's notes twice.

**Tests.** `ArchiveTest.aDatasetThatIsMadeAgainGetsNothingThoughABackupMetTheClusterEmpty` and `norIfTheNoteIsDamaged`. They fail on 0.5.0. The script holds.
