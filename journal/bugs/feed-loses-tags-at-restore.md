# A feed that started during a restore lost its tags

**Found by** an independent test of backups.

**How it showed.** The feed started once the datasets existed, as the manual says. Up to all of its 1,000 trucks had no class.

**Cause.** A restore created all datasets, and only then declared their tags.

**Fix.** It creates a tagged dataset by its declaration, which now takes `?retention=` too, so one entry gives it both. The command to the leader already had both fields, so no message changed.

**Cost.** A node of 0.5.0 refuses that parameter, so such a restore needs an upgraded node. Under a leader of 0.5.0 the horizon begins at 1970, so readings past the retention are restored too, until it is set again. A trial with one node of three upgraded showed both.

**Tests.** `InterruptedRestoreIT.aDatasetHasItsTagsAndRetentionAsSoonAsItExists`. It fails on 0.5.0. The script holds.
