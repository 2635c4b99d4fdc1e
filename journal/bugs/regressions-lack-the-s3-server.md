# The regression scripts lacked the S3 server in CI

**Found by** CI on a fresh machine: `unreadable-s3-object-stops-restore` made no trial, and so the whole run failed. It had passed on the machine where it was written.

**Cause.** `.ci/run-tests` put SeaweedFS on its own `PATH`, which its caller `.ci/run` never saw. The shell that had run `.ci/run` until then already had it there.

**Fix.** Both call `install_s3` in `.ci/install.sh`. `.ci/run` also installs `strace` and `nft`, which scripts use and it did not ask for.

**Test.** `.ci/run`, from a fresh clone, with an empty cache and a plain `PATH`. That is how to try it before a merge.
