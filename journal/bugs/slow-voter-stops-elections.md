# No leader was elected beside a slow voter

**Found by** an independent test of elections.

**How it showed.** With the leader killed and syncs of 1.2 s or more at another voter, none was elected in 50 s. 0.5.0 has it too.

**Cause.** A vote takes two syncs, which is longer than the longest ballot. A candidate that did win stepped down before the voter had synced its first entry, and that never lengthened its time-out.

**Fix.** A vote that comes after its election has lapsed shows how slow its voter is. The candidate's time-out grows to that, up to the 2.4 s that it could reach before, and its next ballot lasts twice as long.

| seconds until entries commit, on two seeds of the simulation, with syncs of | 0.6 s | 1.2 s | 1.5 s | 2 s |
| --- | --- | --- | --- | --- |
| before | over 150, 18 | over 150 | over 150 | over 150 |
| a leader that never committed counts as lost | 32, 18 | over 90 | over 90 | over 90 |
| that, and ballots up to four times as long | 32, 18 | 72, 75 | 85, 46 | over 90 |
| a late vote counts only until the next candidacy | 15, 18 | over 90, 70 | 39, 72 | 79, 78 |
| **the fix** | 15, 18 | 29, 70 | 39, 72 | 77, 78 |

A simulated disk does one sync at a time. Real nodes of 512m elected a leader in 10 and 8 s with syncs of 1.5 s, and in 12 s with 2.2 s.

**Cost.** After such an election, that member is slower to miss a silent leader. Its time-out halves every 30 s.

**What is left.** With syncs of over 2.4 s there is still no leader (`aLeaderIsElectedThoughEachSyncTakesFourSeconds`, expected to fail). A longer time-out would let a deaf leader stop writes for over 5 s.

**Test.** `SlowVoterTest`, whose four other cases fail without the fix. The script holds.
