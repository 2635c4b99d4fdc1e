# Clocks without a majority

**The problem.** If one clock of a pair went wrong while both were down, [each went by its own](bugs/pair-forgets-the-wrong-clock.md). One answered `now-10m` for the wrong ten minutes.

**No program can answer rightly there.** Two members start with clocks an hour apart, both later than anything on their disks. Either the outage was short and the first clock is ahead, or it was an hour longer and the second is behind.
Their disks, clocks and messages are the same in both cases, so they give the same answer, and the right answers differ by an hour. Only a refusal is wrong in neither.

0.4.1 rejected refusing because every request read the time. But few need it:

| use of the time | while the clocks disagree | why |
| --- | --- | --- |
| `now` in a query, grid, frame of pieces or export; a frame's `window`; a watch | 503 that names the clocks. A running watch sends error events, and goes on afterwards | the answer depends on it |
| absolute times | go on | |
| refusing readings 24 hours ahead | by the latest member's clock | A current reading that is called bad may be skipped, and lost. The price is that one from the future may be stored |
| whether a write is live or late | by the earliest | so a live feed is never slowed |
| retention | unchanged: the horizon rises by the earliest clock, and a new retention starts from that | it drops nothing too soon while one clock is right |

Giving 503 to a write on which the clocks differ was rejected. One clock that is two days behind would stop every live feed.

**What counts as agreement.** Members that once agreed keep that time on their monotonic clocks, and go by it while one member's clock still shows it. So a jump of one clock in a pair, or of two among three, costs nothing, as in 0.4.1.
Refusing there too would be simpler, but would turn right answers into an outage.

**A second case, found by reading.** A clock that drifts, or stands still with its machine, takes the kept time with it. Each member then found its own clock confirmed, and they answered differently with no restart at all.
Members now compare the times that they have kept, and refuse if those differ and no majority of clocks agree. Other nodes learn of the dispute from their parents. They do not take a parent that has only just started for one, so one restart refuses no query elsewhere.

**`ClockCorrection` stays.** It lets a pair go on telling the time after both restart, if a clock was known to be wrong before. 0.4.1 promises that, also after a power loss, which would erase an offset that was kept in memory.

**Cost.** A cluster whose members' clocks are all over 2 s apart used to answer `now`, each node by its own, and now refuses until two agree.

**Tests.** In `WrongClockTest`, `aPairTellsNoTimeIfOneClockWentWrongWhileBothWereDown` replaces `evenIfItWentWrongWhileBothWereDown`, and the next has the drift. `StreamTest.whileTheClocksDisagreeOnlyWhatUsesNowIsRefused` tries each route.
