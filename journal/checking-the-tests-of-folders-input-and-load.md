# Checking the tests of folders, input and load

0.6.0 replaces detectors by rules and builds [the lane and the gate](the-lane-and-the-gate.md), so many tests changed.
An independent check read the edits from cd426244 to 5e955ff2 to the tests, scripts, checkers and planted bugs of load, folders, input, Kafka and `bench`, and to `.ci`.
It asked whether each replacement is as strict, and whether each promise that still holds has a test. Verdicts are by reading, unless a run is named.
It found no way to lose an acknowledged reading or to answer wrongly.

## A find: a flood of queries paced the live feed

The planted bug `queries-starve-the-feed` escaped, where two tests of 0.5.1 catch it. Neither test's limits had changed, so no diff showed it.
A refusal had come to spare the writes only in overload, and the tests' floods of 5 s ended before overload began. So they never reached the rule that they are named for.

With its flood lasting 12 s, `refusedQueriesDoNotSlowAFeedThatIsPastItsShare` showed what that hid, on seed 1:

| build | of 10,000 live writes |
| --- | --- |
| 0.5.1, with or without a price on searches that are passed on | none refused, p99 within 100 ms |
| 5e955ff2 | 1,175 refused, p99 1,640 ms |
| that, with every refusal sparing the writes | as 0.5.1 |

It is fixed in a7f16ea5. The test has two more cases: this one, and one whose feed passes its share after 9 s. All three pass, and catch the planted bug.
CI only compiles the planted bugs. After a change to a mechanism, run those of its neighbours too.

## The flood of rows

`WriteBudgetTest.aFloodOfRowsGetsWhatTheQueriesLeave` asked for 90% of the rows' limit, no refused query, and a p99 of 200 ms. Its world changed, and two of those limits moved.
The old test ran in both worlds, on seeds 1 to 8:

| a search that is passed on | build | seeds that pass | p99, ms | queries refused | within 200 ms |
| --- | --- | --- | --- | --- | --- |
| is free, as it was | 0.5.1 | 8 | 60 to 119 | none | all |
| | with the gate | 1 | 174 to 358 | up to 35 of 16,000 | 75 to 100% |
| has its price | 0.5.1 | 0 | | 36% | none |
| | with the gate | 0 | 233 and more | up to 570 | 54 to 98% |

**The new world is right, but the passing test is weaker.** Free searches gave 0.5.1 cores that no cluster has, and without them it does far worse than the gate.
The passing test now asks only that 95% of the queries are answered, however late. It still catches `credit-ignores-the-queries`.
The old limits stand in `andTheQueriesStayQuick`, which is expected to fail and is a known issue. So this promise is missed, not met.

## Other tests that had become looser

| test | what had changed | verdict |
| --- | --- | --- |
| `QueryGateTest`, for `LoadShedderTest` | 1.2 times capacity was waited out for 6 s, not 8. Prompt answers after 1 s at three times capacity had no test. A flood on 500 connections had become one on 600 | The gate waits out 7 s, and refuses 1,559 queries in 8. After 1 s it gives 1,920 prompt answers for the 1,990 that were due, and all from 1.2 s on. **Now** the tests ask for 7 s, 1.2 s and 500. The first two stay looser than in 0.5.1 |
| the same, clients that each await their answer | They were served for a minute, and are now for 8,192 arrivals | A change of the rule: 200 such clients at 1 ms a search get 429 in their ninth second |
| `EarlyTrialTest` | The node with the trial's folder got a lead of 1 s, so only one order of starts was left | In 108 runs with it starting at once, 0.3 s or 3 s late, among three and five members, no answer was wrong, and emptying it always healed. **Now** `norIsItInAnAnswerIfItStartsWithThemOrJustAfter` has the old order and `ifTheOthersHaveALeaderTheyGoOnAndItIsSetAside` the old assertions. Following one witness fails the first |
| `TwoFullDisksTest`, two members lose every byte | The leader was moved out of the large zone, since a write now needs two zones | Right, but the other half had no test. **Now** it must refuse writes and answer exactly. Acknowledging in one zone fails that on all four seeds |
| `FoundingTest`, a founding that stalls | It was expected to fail, and came to assert only the stop | **Now** the manual's remedy follows, and must work |

## Later replacements

| test | verdict |
| --- | --- |
| `TwoFullDisksTest.aLostZoneCountsUntilItIsDrained` | It failed with 31 writes acknowledged. A trace showed a synced copy in the second zone for each, so the rule held. The disk had been filled once, 30 s earlier, and had evidently freed some room since. **Now** it is kept full, with the same seed, times and assertions, and no write is acknowledged. The check's own author made this change |
| `MergeDrillsTest`, the hot cell | The old look at one instant [saw a phase](bugs/hot-cell-test-saw-a-phase.md), so it was wrong. Its limit now holds for the last beat's mean, and a new one for every millisecond. That is looser at one instant and stricter at all others. Accepted |
| `InterruptedRestoreIT`, `OldFoldersIT`, `HeldNeighbourTest` | Their set-ups follow the new rules, and their final assertions are unchanged. The last resends once after any failure, not only a 409 |

## Tests that are as strict

| test | verdict |
| --- | --- |
| the simulation's model of load | No cost, scenario or goal changed. Its sockets have a loop for each core at the feed's priority, and its searches the real queue, as a node does |
| `CollapsesTest`, one seed in each test | The same seeds and the same two conditions. But exactly the 4 of 10 that it needs now hold, by the gate's own count, where about two in three did |
| `SchedulerTest`, `BusyQueriesTest`, `LayoutTest` | Only tests of the deleted loops went |
| the simulated operators `OldDisk` and `LoneFounder` | They help only a node whose disk went back or was displaced, or a lone founder, and only when it asks. The first could hide an old disk that no longer heals by itself, but `EarlyTrialTest` failed when three witnesses were asked for |
| `GrowthTest`, `MixedForksTest`, `GivingUpTest`, `OwnFilesTest`, `OtherForksRoomTest`, `SlowVoterTest`, the vouchers' tests | They assert the new rule or the documented stop, and its remedy |
| three deleted tests of outages | Each was expected to fail, and a passing test asserts its wait and the way out |
| widths, tags' names, exports, pipes, times, InfluxDB's batches | Each input that loaded before is still loaded with the option that its refusal names, or is refused by a stated rule. Fixtures that looked like exports were respelt |
| the four scripts of input that were expected to fail | They now run only with `--slow`, but each has a Java test in CI |
| Kafka's offsets | The same counts, with `--adopt-offsets`. The deleted tests guarded deleted searches |
| `bench`, `chaos`, the map | Checks were only added. `bench`'s feed costs the nodes more for each row |
| five refitted planted bugs | All were run, and caught |

## The checks side by side

`.ci/run` still has every command of 0.5.1's. With its tools replaced by stubs, each of 24 commands was made to fail in turn, as on 4 and on 32 cores, and it exited with 1 every time.
Tests are now chosen by their files' names, and a name that matches nothing is no error. In a full run, every class of the five modules that had finished had run. No class with tests has another kind of name.
