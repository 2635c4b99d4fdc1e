# A waiting row's fault was not counted in the request's memory

**Found by** an independent reading of [the input's fixes](../bounded-parsing.md). No release has it.

**How it showed.** It ended no node. By estimate, an array of `[]` under `rows=` and `on_error=skip` took 2.3 times its lease.

**Cause.** The faults of a row's fields were counted, but not that of the row as a whole, which can be a new string for each.

**Fix.** It is counted like the others.

**Cost.** Fewer such bad rows can wait.

**Test.** `FieldSourcesTest.aWaitingRowsFaultIsCounted`, seen to fail without the fix.
