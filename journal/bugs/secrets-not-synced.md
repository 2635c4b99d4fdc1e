# `init` and `token` synced nothing

**Found by** an independent test with power losses on ext4 and xfs.

**How it showed.** After a power loss the authority's key was gone or empty, and a revoked token was back. A node whose `--dir` had several new folders above it could lose all of them.

**Cause.** `SecretsFolder` renamed drafts without a sync, and `FileDisk.syncFolder` stopped at the root's parent, though it makes every missing folder of a path.

**Fix.** Secrets are synced before their rename, and their folders after it and after a deletion. `FileDisk` syncs the whole path to its root once, up to the mount point,
which also covers `recover`, `backup`, `export -o` and `local`. `init` no longer makes a new authority over a `ca.key` whose `ca.pem` is missing.

**Tests.** `SyncsIT` traces the commands and a node's start. `SecretsFolderTest.theAuthoritysKeyIsNeverReplaced`.
