# After a rewriting, no merge finished a restore

**Found by** an independent test of the fixes to backups.

**How it showed.** A restore broke off, and `backup --rewrite` removed the oldest object, whose readings were all erased. Each merge loaded everything, exited with 1, and left that hour closed.

**Cause.** [An earlier fix](later-backup-finishes-restore-in-part.md) took all times before the oldest object for aged out.

**Fix.** A series records the time before which readings have aged out of it. [The options](../a-restore-is-one-step.md#a-later-backup).

**Cost.** One more field in a manifest, which 0.6.0 ignores.

**Test.** `regressions/rewrite-leaves-a-restore-unfinished.py`.
