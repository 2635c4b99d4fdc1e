# A rewriting broke a running restore

**Found by** an independent test of the leads that a review had listed.

**How it showed.** A restore called 243 objects missing, and the manual's advice to put them back would have returned the erased driver.

**Cause.** The restore read the replacements once, and `--rewrite` deletes what it has replaced.

**Fix.** On a bad object, `FollowingReader` looks for a later manifest, and goes on with its replacements and erasures. A dataset that the restore created then gets the new erasures, which take what was loaded before. If a dataset lacks one in the end, the restore exits with 1 and names it.

**Cost.** Two listings for each bad object.

**Test.** `ErasedBackupsTest.aRestoreFollowsARewritingThatOvertakesIt`.
