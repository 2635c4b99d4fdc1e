# A pair invited a node that only its leader reached

**Found by** the test of [a dropped member's copy](dropped-member-holds-second-copy.md), which still failed once that was fixed.

**How it showed.** The dropped member came back with no link to one of the pair. When either of the pair then restarted, and could not reach it, nothing was served.

**Cause.** The leader made it a learner as soon as it was up. It could never settle, so it stayed one. But a starting member must hear from a pair's learner, which may have been promoted meanwhile.

**Fix.** A pair takes as its third only a node that the other member reaches too, and lets go of a learner that it has ceased to reach. `control.Reach` already had the question. The rules of safety are unchanged: this only withholds a proposal.

**Cost.** A returning member votes about half a second later, or 1.5 s beside a member of 0.4.0, which does not answer the question.

**Tests.** `PairTest.aDroppedVoterThatReachesOnlyTheLeaderDoesNotHoldUpARestart` and `aPairWhoseFollowerIsOfAnEarlierReleaseTakesItsThirdBack`.
