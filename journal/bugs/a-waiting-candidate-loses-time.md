# A waiting candidate lost time, and no leader was elected

**Found by** `SlowVoterTest`, after unrelated changes had shifted its timing. Other seeds fail before those changes too.

**How it showed.** With the leader killed and syncs of 1.2 s at another voter, the quick one began a term every 2.4 s for ever. Each vote came 0.7 s after its election had lapsed.

**Cause.** `RaftLoop` counts a gap between two readings of its clock as two heartbeats at most, since it takes that for a stall. But nothing read the clock while a candidate waited.
So a vote that took 2.4 s seemed to take 0.8 s, and [the ballot that should have grown](slow-voter-stops-elections.md) never did.

A second loop showed once that was mended. The time-out halves every 30 s, but the long ballot stayed. Votes then came in time and taught nothing, and each winner stepped down before the voter had synced its first entry.

**Fix.** Every heartbeat reads the clock. Each candidacy raises the time-out again to what the last late vote showed.

| 16 seeds each of syncs of 0.6, 1.2 and 2 s, at either voter | runs of 96 with no commit in 240 s | the longest of the others |
| --- | --- | --- |
| before the unrelated changes | 3 | 80 s |
| after them | 4 | 84 s |
| every heartbeat reads the clock | 1 | 84 s |
| **and each candidacy raises the time-out** | 0 | 107 s |

**Wrong guess.** That the new rule for deletions had changed the cut that the test watches. The trace showed no leader at all.

**Tests.** `aCandidateThatWaitsInSilenceLearnsHowLateTheVotesAre` fails on three of its seeds without the first fix, and `aWinnerOutwaitsTheSlowVoterHoweverLongItHasStood` fails with that one alone.
