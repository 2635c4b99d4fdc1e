# Elections outran a slow voter

**Found by** a sweep of foundings, in which one of 400 took over 60 s, and by one of reboots amid a growth to five members.

**How it showed.** In 1 of 300 such reboots no leader was elected in 60 s, though all five nodes ran and no sync took over 0.1 s. The term had reached 350.

**Cause.** A candidate waited longer after each lost election, but a voter stood again right after it had voted. Three quick voters thus began terms faster than a slow one could sync its votes, and the joint group needed that vote. Slow links do the same to a founding.

**Fix.** A voter that has voted in a new term asks for no pre-votes for as long as it would wait as a candidate. That time doubles with each election until there is a leader.

| 1,000 foundings with slow syncs, stalls, pauses and delays of 0.3 s | median | 99% | longest |
| --- | --- | --- | --- |
| before | 18.5 s | 47.8 s | 62.2 s |
| with no hand-over by a slow leader | 18.5 s | 47.8 s | 62.2 s |
| with no `Succession` | 18.6 s | 43.3 s | 59.9 s |
| doubling the time-out at every lost leader, which would slow rolling restarts | 17.6 s | 41.8 s | 57.2 s |
| **the fix** | 17.0 s | 41.8 s | 51.1 s |

**Cost.** If a candidate dies amid its election, its voters wait a third of `election`, or longer after failed ones.

**Tests.** `StuckGrowthTest.allMayRebootMeanwhile` failed on seed 106 without the fix. Two slow voters of five, with no change of members, did not show it. `RoughFoundingTest` runs 40 foundings with delays of up to 0.3 s; the longest of 4,000 took 49 s.
