# `recover` dropped the marks of an unfinished restore when it joined forks

**Found by** reading, in an independent test of the operator's tools.

**How it showed.** In the simulation, two forks each had an unfinished restore of one dataset, and the catalog of their folders had no mark. A new cluster would have answered for those times with too few readings.

**Cause.** `Salvage` built the joined dataset from its name, retention, horizon and tags alone.

**Fix.** It keeps the marks of both forks. Fallen horizons and accepted losses stay out, since their numbers mean something only within one fork.

**Cost.** Times stay refused if one fork finished a restore that the other had only begun. A fork with no mark may never have begun it, so that proves nothing. `restore` names the two ways to end a mark.

**Test.** `TwoForksTest.aSalvageKeepsTheUnfinishedRestoresOfBothForks` failed before.
