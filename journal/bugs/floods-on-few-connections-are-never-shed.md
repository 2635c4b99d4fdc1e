# A flood on few connections was never shed

**Found by** three cases of `LoadShedderTest`, which passed in 0.4.1 and were expected to fail in 0.5.0.

**How it showed.** Overload through a few hundred connections got no 429, so its backlog grew in the clients. A sudden flood was shed only after 1.6 s.

**Cause.** 0.5.0 refused only past two seconds of work, which so few connections never hold.

**Fix.** `tile.LongWait` has 0.4.1's two rules again: a wait that lasts, and one that far more queries than usual make grow faster than the clock. They now count only waits over 40 ms, where 0.4.1 took 10.
No rule without the usual rate was found that tells three times the capacity from `searchesThatTurnSlowForAMomentTurnNoneAway`.

**Cost.** Over 128 clients that each await their answer get 429 once the wait has stayed over 40 ms for a minute, or sooner above 1,000 queries a second.
`clientsThatEachAwaitTheirAnswerAreNeverTurnedAway` asserted the opposite of one of the three tests, on nearly the same load. It now has three cases: few clients, a short wait, and its old load for 59 s.

**Tests.** The three pass unchanged. No real flood was run.
