# `--may-stop` allowed the only member that both others reached

**Found by** an independent test of the operator's tools.

**How it showed.** Two members could not reach each other. The third was stopped with a yes, and nothing was served.

**Cause.** Each node was judged by its answer to the one that was asked.

**Fix.** `StopCheck` has each node ping the voters, and each must reach a majority without the leaver. It uses the leader's `AskReach`, so nodes of 0.5.0 answer too.

**Cost.** A no for this reason takes two seconds.

**Tests.** `MayStopTest.norTheOnlyMemberThatBothOthersReach` fails on 0.5.0.
