# One wrong clock made the cluster forget an erasure

**Found by** an independent test of erasing.

**How it showed.** The leader's clock was 40 days ahead for five seconds, between a correction and the next backup. The backup never learnt of the erasure, and a restore had the 100 erased readings.

**Cause.** `Erasing` stamped `done`, and measured the 30 days, by the leader's own clock.

**Fix.** Both go by `Clocks`, as retention does. A pass that ended while all clocks were unset is dated again once they are set. A sole member has no second clock, so it forgets only once its own has gone for a day without a jump, or when the erasures take half of a limit. [The decision](../erasures-in-doubt.md#when-an-erasure-is-forgotten) has the options.

**Cost.** A lone node that never runs for a day keeps lifted erasures, and so their ids, until room is short.

**Test.** `ErasuresTest.oneWrongClockForgetsNothing`, and the one about unset clocks.
