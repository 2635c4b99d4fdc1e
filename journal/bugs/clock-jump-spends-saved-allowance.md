# A jump of all clocks dropped a whole retention

**Found by** an independent test with jumping clocks.

**How it showed.** One member's clock was behind for 65 s, so the horizon of a 60 s retention stood still. Then all clocks jumped ahead for 3 s. The horizon leapt by 130 s in one cut, past the present.

**Cause.** A horizon could rise by twice the time since it last moved, with no upper bound, so it saved up while anything held it back.

**Fix.** One move is the time since the last, up to a step, and that time again, up to 10 s. That is still twice the speed of time while it catches up.
A bound of two steps was considered, but lets a jump take ten minutes too many of a 30-day retention.

**What no fix can reach.** While *all* clocks stay ahead, each second drops one more second of readings. The cluster cannot tell that from clocks that have just been set right, or from an outage.

**Test.** `RetentionTest.aJumpOfAllClocksMakesNoLeapAfterTheHorizonHasStoodStill`.
