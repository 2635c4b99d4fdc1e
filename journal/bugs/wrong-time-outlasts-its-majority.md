# A wrong time outlasted its majority

**Found by** a test of drifting clocks, which failed in 1 run of 80 on 0.5.0. It passed on all of 200 seeds before this fix, since members now compare their kept times. Its cause still showed with clocks that jump.

**How it showed.** Two clocks of three went back an hour alike, and one of them then a second hour. No two agreed, but every node went on answering for an hour ago.

**Cause.** With no majority, members go by the time that they last agreed on, so that a jump changes nothing. The right clock had been outvoted, and so kept the wrong time too.

**Fix.** A member keeps only a time that its own clock has shown, if it has had one since its start. Otherwise `now` gets 503.

**A second fault,** from reading: a node kept the time that a round had last told it, also once rounds told none. If the clocks then went back, it refused `now` for good. Such a round now clears it. It showed only with the rounds' times taken out.

**The failed record** of an independent test came after two clocks had gone two days back alike. While they are, that is the stated limit. Its data is gone, so its other flags could not be examined.

**Tests.** In `WrongClockTest`, `aTimeThatOutvotedTheRightClockEndsWithItsMajority` and `aTimeThatRoundsNoLongerTellIsForgotten` fail without the fixes. The drifting clocks run on 20 seeds.
