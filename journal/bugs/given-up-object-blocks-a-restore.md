# An object that was given up blocked a restore

**Found by** an independent test of the fixes to backups.

**How it showed.** The oldest object was lost, fetched again and given up. The merge loaded all 301 readings, named that object as missing, and left its hour closed.

**Cause.** The loss looked like a trim, so the merge sought the object in the first backup.

**Fix.** That of [the same guess after a rewriting](rewrite-leaves-a-restore-unfinished.md).

**Cost.** None beyond that.

**Test.** `regressions/given-up-object-blocks-a-restore.py`.
