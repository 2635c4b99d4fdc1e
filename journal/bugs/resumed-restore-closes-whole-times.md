# A resumed restore refuses hours that it had loaded

**Open. No fix has been tried.**

**Found by** an independent test of the fixes of restores.

**How it showed.** After `--from now-1d --merge`, whole hours got 503 until they were loaded anew. No release has it.

**Cause,** by reading. A note lists only the objects that lie wholly within its times, so one that straddles them always counts as new.

**To try.** Mark only the hours of the objects that are new.

**Test.** `known-issues/resumed-restore-closes-whole-times.py`, which is expected to fail.
