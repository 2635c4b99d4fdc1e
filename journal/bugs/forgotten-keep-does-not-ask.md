# A backup without `--keep` dropped the archive unasked

**Found by** an independent test of backups.

**How it showed.** Just after a retention was set, a backup with no `--keep` left out 1,000 old readings, and exited with 0.

**Cause.** The question went by the last manifest's retentions, and the dropping by the cluster's.

**Fix.** Every shorter keep asks. `Consent` finds the loss by running the one rule, `Keeping`, with both keeps. It asks again before the manifest is written if another series has come to be at stake.

**Cost.** A shorter keep now asks even where no dataset has a retention.

**Tests.** `ArchiveTest.aForgottenKeepAsksJustAfterARetentionWasSet` and `aLossThatArisesAfterTheQuestionIsAskedAboutToo`. They fail on 0.5.0. The script holds.
