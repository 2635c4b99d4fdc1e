# Backups that failed deleted the last one that had succeeded

**Found by** an independent test of backups and restores.

**How it showed.** Seven backups exited with 1 over a short retention. Backup 1, the only one with status 0, was gone.

**Cause.** Pruning counted every manifest that named no damage. The other causes of status 1 were judged after it.

**Fix.** Each run notes its verdict, and the newest seven that succeeded stay beside the newest seven. [The options](../keeping-the-only-copy.md#which-backups-stay).

**Cost.** One small write for each backup. While backups fail, up to 14 stay. So do those of 0.6.0, until seven new ones have succeeded.

**Test.** `KeptBackupsTest.thoseThatFailPushOutOnlyEachOther` and `norDoThoseCountThatFailAfterTheirManifest`.
