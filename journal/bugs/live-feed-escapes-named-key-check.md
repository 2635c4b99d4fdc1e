# A live feed escaped the check of `--tag`

**Found by** an independent test of the fixes of input.

**How it showed.** A new group began with one record, and then stored and committed 999 more with no class.

**Cause.** The commit of its first few readings made it look like a group that had worked before.

**Fix.** `NamedKeys` holds a group for new during the whole run.

**What is left.** Up to nine readings are stored before it stops. If any were, a restart only warns.

**Test.** `KafkaDatasetsIT.aNewGroupStopsAlsoIfThoseRecordsComeOneByOne`, seen to fail without the fix. The case that first showed the bug now passes.
