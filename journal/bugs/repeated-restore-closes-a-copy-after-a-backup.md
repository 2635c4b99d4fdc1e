# A repeated restore closed a finished copy after one more backup

**Found by** an independent test of the fixes of repeated restores.

**How it showed.** `restore --to --as` ended, and a backup added a later reading. The same command with `--merge` then made the copy give 503.

**Cause.** The note of the first run named its readings by a hash of the objects of all times.

**Fix.** It names the backup and its series, and a later run compares object by object. That is part of [one rule for all repeated restores](restore-after-giving-up-answers-in-part.md), where its cost stands.

**Test.** The sequence `copy: repo1 old, repo2 cut, repo3 cut` of `RepeatedRestoreIT`, seen to fail without the fix. The script holds.
