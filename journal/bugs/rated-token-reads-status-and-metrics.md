# A token with only a rate read the status and the metrics

**Found by** an independent test that followed the manual.

**How it showed.** The manual lists `rate` among the ways to narrow a token, and says that such a token gets neither. It got both, with other tokens' names and datasets.

**Cause.** Only datasets and an area counted as narrowing.

**Fix.** A rate counts too, but for an admin's token, whose files must go on loading. Changing the manual was the other choice, but a customer who is given a rate is no operator.

**Cost.** A monitoring token must have no rate.

**Tests.** `ScopeTest.anyOtherRouteRefusesANarrowedToken`, seen to fail on 0.6.0. Its last line asserted the opposite of the manual, and now uses a token with no rate.
