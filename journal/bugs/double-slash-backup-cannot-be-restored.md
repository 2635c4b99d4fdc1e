# A backup under a doubled slash was not found again

**Found by** an independent test of backups.

**How it showed.** On SeaweedFS, a backup to `s3://backups//fleet` exited with 0, and that name then held no backup.

**Cause.** The server drops the empty segment in keys, but not in listings.

**Fix.** No repository is begun under a prefix with an empty, `.` or `..` segment. One that is already listed there still works, which tidying the name would have broken. A backup also fails unless the store lists its new objects and its manifest.

**Tests.** `RepositoryIT.noRepositoryIsBegunUnderAPrefixThatServersChange`. It fails on 0.5.0. The script holds.
