# A failed backup's parts brought dropped readings back

**Found by** an independent test of backups.

**How it showed.** A retention was set and lifted between a failed backup and the one that topped it up. The restore had 201,000 readings for 200,000.

**Cause.** A series recorded one last fall of its horizon for all its objects.

**Fix.** Each object records the last fall before it was fetched. A keep now spares only those dropped readings that it covers.

**Cost.** One number for each object in a manifest.

**Tests.** `ArchiveTest.aFailedBackupsPartsBringNoDroppedReadingBack` and `norDoesAKeepThatIsShorterThanItsAge`. They fail on 0.5.0. The script holds.
